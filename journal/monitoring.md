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

## Slow disks and failed writes

In 0.3.0 a follower whose disk completed no sync stayed ready, because it executes what the others commit.
With syncs of 4 s on all disks every write failed, and `status --check` exited with 0.

| Question | Options | Choice |
|---|---|---|
| When a disk makes a replica unready | The gap between commit index and durable index; the request timeout of 3 s; a sync that is late while the others commit; 10 s | 10 s. The gap grows by only one a second in an idle region. 3 s makes a load balancer drop every replica on shared slow storage, which still answers reads. The relative rule makes the slowest of equally slow disks flap. A majority above 10 s is unready by the age of its seal anyway. Below 10 s, `ZledgerSyncSlow` fails the check |
| The sync time | The last sync; a histogram; the median of five, or the age of a stalled one | The median. The last sync makes one outlier fail `status --check`, and a histogram records nothing while a sync hangs |
| Where a sync is timed | Around the system call; from the node's request | From the request, without the wait for the previous sync. The simulator and the in-process tests delay the actor and not the call |
| Where writes are counted | By HTTP status; in the replica's service | The service. A status does not tell a write from a query on the ISO 20022 route, and an abandoned request has none |
| Failures of an unready replica | In the alert; apart | Apart. Clients leave that replica and succeed, and its immediate refusals would page for one isolated follower |

Only the chosen options were built. A write that fails before it reaches the service, in a read of the
directory, is not counted; that needs a lost quorum, which has its own alert.

## A refusal that arrived too late

A replica without a leader held each request for 3 s. The Python SDK left it after 2 s, and the Rust client's
timeout ended during such a wait, so both had to report an unknown outcome. Now a replica that has had no leader for
a whole request timeout fails what waits at its next scan, within 50 ms. A shorter period would refuse during
ordinary elections.

That alone leaves the attempt that is in flight at the client's timeout: at a round trip of 250 ms and a mean
backoff of 375 ms, an estimated two calls in five. Extending the timeout would break its promise, so the clients start no attempt
within the last refusal's duration, plus a margin, of its end. They do that only after a majority's worth of
failures, since the slow refusal of one isolated replica says nothing about the next one.

A resend of a recorded id got `unavailable` from such a replica. That is true of the attempt, but reads as
"unpaid", so it is `outcome_unknown` now. A replica that lacks the record cannot know, so the rule stays that a
refusal does not resolve an earlier unknown outcome.

A return, a cancellation and an ISO 20022 write read before they submit, so they missed that rule. Their transfer ids follow from
the history, so a probe of the log would need a second, non-linearizable copy of each lookup. They now get `outcome_unknown` whenever
the replica has no leader. The cost is that a first attempt gets it too, and a client resends after either code.

## One silent replica

The console joined all requests of a poll, so a paused follower delayed every figure by the 10 s of its `/metrics`
call. A shorter timeout would still delay all by that timeout, and would exclude regions behind a slow link. Each
request is now a task of its own, with one in flight for each source, and a poll takes what has arrived after 500 ms.

## Heads for banks

`/v1/audit/head`, the pages of checkpoints and the evidence of alarms gave a bank signed heads, and so channel
sums, without a transfer of its own. A head cannot be redacted under its signature, so a bank gets none there. The
watcher decides from its own certificate that it skips them: if a 403 decided that, a region could switch off an
auditor's checks.

## Cost

`checks/monitoring/run` takes 54 s on 2 cores of a busy machine, beside `checks/go/run`. The cost of the
console's polling to a loaded replica has not been measured: each gets one status request and one
scrape a second.
