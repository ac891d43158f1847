# Channel protocol

## Problem

A drain moves 3.3 million holds per direction, and a live transfer should be final after about one
round trip. Either leader can change at any time, and each hold must end exactly once. The receiver
must be able to check everything against certified heads, and a deposed leader must never look like
a fork.

## Design

The state machine's cursors give exactly-once. The gateway only has to make progress, and all of its
state can be thrown away.

- The receiver drives. Its status carries cursors and free buffer space, and the sender sends nothing
  before the first status of a session.
- Go-back-N with an epoch per stream. The receiver changes the epoch when it sees a gap, and ranges
  echo it, so one gap causes one restart and a lost head does not resend 48 MiB of holds.
- There is no retransmission timer. Sessions are lossless, so a timer would fire only on a slow link,
  and would queue a second window behind the first. An idle sender with unacknowledged data sends an
  empty range on the same lane instead, which shows the receiver any gap.
- Ranges stay raw until the ledger is ready for them. The tree of each proven head is kept for about
  two minutes, because a slow link delays ranges far behind their heads.

## Measurements

These come from the harness in `crates/geo/tests/cluster`: real gateways and state machines, an
in-memory outbox, one replica per region, one block per 5 ms, and unlimited bandwidth. Simulated times
therefore show protocol delay only. CPU times are wall time inside gateway calls at `opt-level=3`, on
a 32-core EPYC with a load average near 30, taken with temporary timers.

| Drain at 250 ms round trip | Simulated time from the heal | Bytes | Sender | Receiver | Longest poll |
|---|---|---|---|---|---|
| 3,300,000 holds, almost all in full parcels (3 runs) | 1.5 s | 84 MB | 68, 30, 31 ms | 271, 215, 227 ms | 4.0 ms |
| 600,000 holds in 200,000 parcels (1 run) | 1.3 s | 18 MB | 44 ms | 126 ms | 6.3 ms |

The harness's account numbers and amounts are one byte each, so real holds are larger than these
25 bytes. With links up, a transfer is final within one round trip plus 40 ms; a test asserts that.

## What failed

- **A limit of 128 proposed parcels.** It suits full parcels, but an outage in real time seals tiny
  ones. The second drain above took 8.9 s with it, and 1.3 s with a limit of 32,768 transfers and
  4,096 parcels.
- **Holding back a direct head until every relayed head below it is proven.** The log forgets an
  unproven head once the anchor passes it, so waiting looked like the safe rule. But a region that
  catches up on checkpoints keeps learning old heads, and its drain missed a 1.5 s limit. Now only a
  head that arrives ahead of the proven chain blocks, and the same drain takes 0.93 s. Proofs for the
  others are still requested. The first failure of that test had another cause: the harness had
  stopped probing after a change of step size. The rule was confirmed separately after that fix.
- **Comparing a head only with its neighbors in height.** A region restored from a recent backup
  repeated a height that the peer still had, and was reported as a fork. The latest head is now
  compared first.

## Rollback or deposed leader

Both present a head below the peer's. Block time never decreases along a chain, and a restored region
seals with the present time. A lower height with a later time is therefore a contradiction that
anyone can check, and a deposed leader's heads never show it. The sender sends its head even when the
peer is ahead, so that the peer can make this comparison.

## Checking the tests

The fault schedule mixes loss, duplication, delays that outlast sessions, cuts, and deposed leaders
that keep sending for 1.5 s. Seeds 0 to 223 pass, and 24 of them run by default. Two planted bugs were
caught: recording a head without its dependencies (a cut failed to reconcile), and omitting the empty
range (drains timed out).

## Limits

Evidence for failed proofs, and proofs for the stream trees, came later: see `fork-detection.md`.

## Parcels during an outage

Every seal closed the open parcel, every 15 ms in any link mode. At 225 holds/s per channel, four hours
left about 960,000 parcels of 3.4 holds, each with its own read, hash, command and queue message.
`bench` submitted its backlog in 20 s, got 13,000 full parcels, and so measured another drain.

| Option | Why not, or why |
|---|---|
| Seal rarely while a link is autonomous | A region whose other link is up still needs a seal every 15 ms |
| Merge parcels at the destination's gateway | The source still reads, hashes and sends each one, and reads it again at the release. It would help a backlog that 0.1.0 stored |
| **Leave the parcel open while the link may not send it** | The stored shape no longer depends on the arrival rate, so the benchmark's is the real one. It is an execution rule, and so needs protocol version 2 |

Only the third was built. A head's tree of holds can now cover less than its `sent_count`, which two
places had assumed. A flush took its extent from the first head whose `sent_count` reached the target;
that head can precede the seal that closes the parcel, and the flush would never have ended. And the
gateway accepted outcomes up to `sent_count`, and would have read a parcel that is not stored.

Small parcels remain for the 3 s before a link is found silent, for a drain that an operator paused, and
in a backlog from protocol version 1. [benchmark-realism.md](benchmark-realism.md) compares a real-time
outage with a fast backlog.
