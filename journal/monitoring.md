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

## Reports that passed without checking

In 0.1.0 the notices were a second, hand-written copy of the alert rules, and lacked five of the 17:
backlog value, backlog age, disk headroom, disk filling and damage. A drain gave no notice either.

| Option for one definition | Verdict |
|---|---|
| Replicas evaluate the conditions, and export one gauge for each | Quorum and a dead replica are not facts of one replica. Operators could not tune a rule, and 0.1.0 replicas would report nothing |
| The console evaluates PromQL over scraped metrics | It needs a PromQL engine, and `status` has one sample |
| One record with the check and the expression; generated rules; shared examples | Chosen. Name, urgency and threshold exist once. The logic exists twice, so each example's statuses go through the check, and through the real metrics encoder into `promtool`. Both must give the same names |

Two differences remain. `status` has no 10 minutes of samples for `ZledgerDiskFilling`. And an alert has
a delay, and the link's alert a tail of 15 minutes, where a notice shows the present.

| Question | Choice |
|---|---|
| `mode` of a link that passes nothing | `autonomous`, whose documented meaning is that holds wait, with `blocked_by`. A new mode would make 0.1.0 clients fail to decode the status. The recorded mode cannot change, because a region without a quorum commits nothing |
| Quorum behind a load balancer | A replica is identified by its reply, not by its position in the cluster file. A member that was not polled is neither ready nor down, and a ready replica with a young seal proves a quorum |
| The age of damage | In memory, from the start of the replica at the earliest. A stored time would change the identity file, which a downgrade to 0.1.0 must read. The price is a ticket for an hour after each restart on a disk that was ever damaged |
| Exit code of `status` | Unchanged, because 0.1.0 documents it. `--check` is the strict form |
| A lookup without the sending bank | One read for each bank of the directory, 8 at once in each region. An index by id alone would add a write to every transfer. A lookup over 3 x 14 banks took 59 ms |

What was wrong at first:

- The console called every link of an unreachable region blocked. That is false if only the observer is
  cut off, so the peer must now confirm the silence.
- We assumed that a ready replica commits. With every `fsync` blocked for 14 s, all replicas were ready,
  all links `connected`, and the only notice was a lag, while writes timed out: heartbeats need no disk.
  Readiness now needs a seal that was applied in the last 10 s.

Withholding amounts from banks is incomplete. Every proof contains its checkpoint's signed heads, with
each region's totals and each channel's sums. Hiding those needs heads that commit to a salted hash of
them, a new format for every verifier.

## Cost

`checks/monitoring/run` takes 54 s on 2 cores of a busy machine, beside `checks/go/run`. The cost of the
console's polling to a loaded replica has not been measured: each gets one status request and one
scrape a second.
