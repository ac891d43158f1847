# Monitoring

## The problem

An operator must see, during an outage, which direction of which link failed, how large the backlog
is, and when it will have drained. `/metrics` had counts only, and `zledger status` printed 21 rows of
replicas. Nothing may add work to the path of a transfer.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Metrics format | OpenMetrics from `prometheus-client`; the older text format from `prometheus` | The latter. `promtool check metrics` reads that format, and the crate observes with atomics and allocates no label |
| Quorum margin | The leader's view of its followers; the count of ready replicas | The count. The leader's view is absent exactly when the quorum is lost. The price is that an observer who cannot reach a replica counts it as down |
| Replica lag | Difference of heights; age of the last applied seal | The age in alerts: two scrapes are up to 15 s apart, which is thousands of blocks. `status` polls all at once, and shows blocks |
| Backlog value | The latest checkpoint; the last executed head | The head. Checkpoints stop in a region that is cut off. It costs one clone of the head per seal, on the gateway's thread |
| Direction of a failure | Probe replies; incoming connection attempts | Attempts. A probe needs both directions, and so does a QUIC session, so both ends of a one-way cut are equally silent. But both keep dialling, and only one still receives the other's attempts |
| Flapping | `for:` on the mode; `max_over_time` of a recorded series | The latter. With `for:`, each flap resolves the alert and pages again. The recorded series has no replica label, so a leader change does not either |
| The console's token | A cookie; a header, taken from the URL's fragment | The header. A cookie goes to every port of 127.0.0.1, so any other local server would receive it |
| The benchmark's plot | A plotting library; an SVG writer | The writer: two panels of lines, and no new dependency |

## What failed

- `status` first measured a drain over one second. On a link of 1 Mbit/s, 40,001 holds drained in
  19.6 s, and it never showed a remaining time: a range has up to 1 MiB and takes effect as a whole.
  It now polls for up to 4 s, and the console averages over 10 polls. On a link that slow, `status`
  can still show a rate of 0.

## Cost

`checks/monitoring/run` takes 54 s on 2 cores of a busy machine, beside `checks/go/run`. The cost of the
console's polling to a loaded replica has not been measured: each gets one status request and one
scrape a second.
