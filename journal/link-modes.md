# Link modes

## Problem

Latency can hover around the threshold for minutes. The link must not flap and no hold may be
stranded, yet the hold-down is part of the drain time after an ordinary outage.

## Decisions

| Question | Choice | Reason |
|---|---|---|
| When does the hold-down start? | At the first good reply | Waiting for the 5 s median to recover would add up to 2.5 s to a recovery from high latency |
| What cancels it? | A median of the last 5 replies since its start at or above 400 ms | If one outlier did, a hold-down of minutes would rarely complete. A median over the whole hold-down would accept a link that is bad almost half of the time |
| What completes it? | A reply, never a timer | The 2 s hold-down is shorter than the 3 s silence timeout, so one reply followed by silence would pass |
| What is a relapse? | Every entry after the first, less one for each 60 s of stability | It needs no state beyond the time of the last change |
| What about a peer that has not started yet? | Autonomous, but not counted, and left at the first reply | Otherwise the first real outage would be a relapse with an 8 s hold-down |
| How old is a hold? | The greater of its block-time age and a monotonic lower bound | Block time never decreases, so a clock that was set back would postpone the flush |

The rejected options were reasoned about, not built.

A flush does not wait for the hold-down. After an outage longer than 30 s the drain therefore starts
at the first probe reply, whatever the penalty: 0.93 s from the heal to finality at a 200 ms round
trip, against about 3 s after a short outage (both simulated).

## Square waves

`crates/geo/src/link/tests.rs` drives the monitor for 300 s between 300 ms and 700 ms, at eight phases
per period, starting in autonomous mode. It probes every 100 ms and assumes that a sent hold is final
after 1 s. The table has the worst phase.

| Period | Autonomous entries, with the first | Oldest hold | Back to `connected` after the wave |
|---|---|---|---|
| 1 s, 3 s | 1 | 31 s | 3.8 s |
| 5 s | 1 | 7.4 s | already connected |
| 9 s | 2 | 31 s | 9.7 s |
| 16 s, 20 s, 40 s, 60 s | 3 | 31 s | 33.7 s |

At a period of 5 s the link stays connected, because the lower median of a window that is half good
is good. That is harmless: the mode only gates sending.

## Large backlogs

A second outage within a minute has a hold-down of 8 s, and its holds were too young for a flush. A shorter hold-down would change modes more often, so
the flush got a second trigger: 16,384 waiting holds. A flush also starts when a session opens, a round trip before the first probe reply. Neither changes a mode.

A flush or a reconciliation moved the whole backlog into the channel's tree within 200 ms, where no hold can be cancelled. The send limit now runs at most 786,432 holds
ahead of the resolved ones, plus those resolved in the last one to two seconds, in steps of 65,536. The first part covers the receiver's first credit, and the second
lets one corridor reach the link's rate.

| Where the window lives | Verdict |
|---|---|
| In execution, from the resolved count | Rejected: the auditor, the activity index and the simulator's checker would each need the rule, and its size could never change |
| Stay `autonomous` until the backlog fits | Rejected: operators would see no `reconciling` during a drain |
| **The gateway sets it in `target_count`, under a flag bit** | All of those already follow the send limit. The detour's 2^64 - 1 is the same flag without a limit |

A reconciliation that began with a window ends when the holds are final that existed once the rest fitted into it, which is slightly later than before.

## Limits

- Only a first start is exempt. If one region of an existing ledger restarts more than 3 s after the
  others, that counts as an outage.
- A new leader restarts a hold-down that is in progress. Flushes bound the cost at 30 s per hold.
