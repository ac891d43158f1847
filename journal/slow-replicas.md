# Slow is not dead

## Problem

With syncs of 400 ms or more, a region settled until its leader changed, and then elected none. A leader
caused that change itself when all disks slowed down a few milliseconds apart. One that ran for 5% of the
time never left.

## Elections

A vote counts once it is durable. Meanwhile its sender timed out or granted another's pre-vote, and the
next term dropped the unsent vote. The term rose once or twice a second.

| Option | Verdict |
|---|---|
| A longer election timeout | It slows every failover of a paused leader, and some disk is always slower. Not built |
| A timeout that follows the member's own sync time | A fast member does not know that the others are slow, and an idle one has no sample. Not built |
| Exponential backoff | It needs no knowledge, but each failed round costs a sync. Not built |
| **Start no term while a quorum's votes are still being synced** | No constant depends on the disk, no message is new, and healthy disks never wait |

The last has three rules (`driver/election/ballot.rs`). Syncs from the leader's crash to the next commit, in
300 seeds of the virtual network with 3 to 7 members, any set of which takes up to 2 s a sync:

| Version | Median | Maximum | Seeds over 8 | Over 20 |
|---|---|---|---|---|
| Before | - | - | 189 | 171 |
| **All three rules** | 2.0 | 3.8 | 0 | 0 |
| Without "a member with an unsynced vote neither campaigns nor grants a pre-vote" | - | - | 202 | 189 |
| Without "a candidate counts votes after its timeout" | 2.9 | - | 21 | 4 |
| Without "a candidate requests votes during its own sync" | 2.1 | 12.2 | 9 | 0 |

On healthy disks, a failover after a closed connection takes a median of 16 steps and at most 44, as before.
The global group has the same driver. With regional commits of two syncs, it has the next checkpoint after
7.2 to 9.6 syncs.

An early request is safe, because the candidate leads only after its sync. Its voters see what they would
have seen had that sync been instant, and a restarted candidate ignores the votes for its earlier
incarnation. The cost is that a candidate with a stalled disk wastes a term: the next one starts 100 ms later
in a failover, and otherwise after an election timeout.

The first rule has one limit. An election after a power cut needs every voter's pre-vote, so a voter whose
disk stalls during a failed round would block all later ones. It grants them again after 32 election
timeouts. That limit doubles each time, or it would exclude syncs above 10 s.

The earlier requests broke two tests of the gateway:

- An append reached a rolled-back region before its alarm did. Consensus messages now wait for a verified
  session, whose replies were dropped anyway.
- The test of random delays had a lucky seed. It passed for 5 of 20 seeds before this change and 6 after, because
  it reordered half of all messages, which no session does. It now keeps their order.

## Handover

| Wrong decision | Cause | Rule now |
|---|---|---|
| To an equally slow follower | The evidence was one commit from just before the followers slowed down | The leader times each follower's acknowledgements, including the awaited one. Release 0.3 needs no report for that |
| To a follower that had acknowledged the last round just before every disk slowed down | The leader proposes nothing until that round commits, so the follower's latency stayed at its last, short value | The latest commit, including the awaited one, must be fast too |
| `Stalled` on slow disks | An actor's step can contain several syncs, and a new leader's time to execute its log included the wait for its first commit | Those timeouts grow with the follower's latency, and the wait does not count |
| The global leader, every 5 s at syncs of 4 s | Its own head was old, like everyone's | The successor's head must have advanced three times. Counting from the start of the 5 s failed, because heads from before the slowdown were still arriving |
| None for CPU time | Nothing measured it | See below |

The third and fourth were found by reading the code. The second was seed 84 at 707982a1: one follower of six had
acknowledged entry 410, and the region then had no leader for 5 s. The first guess, a late next entry, was wrong. A trace of
the acknowledged indexes showed that there was none. `leader_stays_if_a_minority_acknowledges_*` scripts that order.

The node sums its gaps of over 15 ms between polls. The kernel's run-queue delay would miss `SIGSTOP`.
Followers must report their own figure: when a whole machine stops and continues, they answer at once
whenever the leader runs. The leader hands over at 66% lost in two intervals of 0.5 s, if most followers
lost at most 16%. One healthy follower of six can be chance on an overloaded machine.

The goal of 1 s is not met. One interval would replace a leader for a single pause of 330 ms, and a slow
disk still has to last 2 s, during which the followers commit without it.

## Results

`scenarios/slow-replicas.toml`, 1 x 7, a development build on a shared 32-core machine at a load of about 25. Three
alternating runs each:

| Step | 0.3.0 | Now |
|---|---|---|
| The leader's syncs take 600 ms: replaced after | 2.02, 2.02, 2.03 s | 2.03, 2.02, 2.03 s |
| The leader runs 5% of the time: replaced after | Not in 3 s | 1.26, 1.14, 1.24 s; 1.56 s in an earlier run |
| All run 20% of the time: leader changes | 0 | 0 |
| All syncs take 4 s, for 40 s: the longest commit gap | 4.3, 35.6, 35.5 s; the last two ended without a leader | 4.3, 4.4, 4.2 s, with no leader change |
| The leader is killed at syncs of 2 s: the next leader; the commit gap | None in 16 s | 2.05, 2.05, 2.07 s; 8.0 s. In an earlier run 4.4 s; 10.5 s |

On 3 x 3, every region kept its leader for 60 s at syncs of 4 s, and each elected one at syncs of 2 s.

The simulator's phase for slow replicas fails in 10 of 12 tried seeds without the election rules, in 6
without the handover for CPU time, and in 2 without the followers' latencies. At first its disks recovered at
the deadline, so a late election was not reported as a timeout.

## Limits

- Clients of a leader that hands over for its disk wait for two of its syncs once, 1.1 s above, as in 0.3.0. Its
  successor sends it no more blocks until it has acknowledged the first.
- Followers that slow down over 1.5 s after the leader can still get a handover, since their wait is then under a quarter of
  its 2 s. Beside an idle leader that began at 0.5 s, because the next signing point is up to 1 s away, and a script reproduced it at
  1.4 s. A handover now needs the fast commit of an entry from the last quarter, which delays an idle leader's by up to 0.5 s.
- A request times out after 3 s, so at syncs of 4 s clients learn an outcome only from a resend.

## The thresholds of a leadership transfer

A leader that cannot serve hands over to a follower that can, and logs `handed over the leadership`
with the `cause`:

| `cause` | The leader | The follower |
|---|---|---|
| `Stalled` | Executes no block for 5 s, or its thread for other regions is blocked for that long, or those for its mirror or its proofs for 10 s, or it needs over 2 s to execute the log that it inherited | Keeps up. Those times grow by 16 times what it needs to acknowledge a block |
| `SlowDisk` | Has a [slow disk](../docs/operators/disk-faults.md) | Keeps up, and acknowledges 4 times as fast as the leader writes |
| `DiskSpace`, `Memory` | Is below the reserve, or [refuses a bank](../docs/contributors/back-pressure.md) | Has had over twice as much left for 2 s |
| `SigningKey` | Has lacked its key for 2 s | Has its key |
| `Starved` | Has run for under a third of each of the last two half seconds | Has run for five sixths of that time, as have most followers. One of release 0.3 never qualifies |
| `UnreachableRegion` | Completes no handshake with another region, as without a route or with a clock outside the certificates' validity | Has done so for 10 s, and reaches all that the leader does |

The follower must be no worse in any higher row, so a fault that all replicas share, such as a link
outage, moves nothing. While a leader has no session with a region, each of its voters makes one
handshake a second with that region. Successors are tried in cyclic order, those that acknowledge quickly first, and the time between one
replica's handovers doubles from 1 s to 64 s.

An election waits for its syncs, however long they take, and needs two to four of them. That holds for
the global leader too, whose syncs are its region's commits. Replicas of release 0.3 do not wait, and can
prevent an election while syncs take over 400 ms.
