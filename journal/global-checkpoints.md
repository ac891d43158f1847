# Global checkpoints

## Problem

A majority of regions must commit a consistent cut about once a second, over round trips of up to
700 ms, with one link or one region down. A region that was cut off for four hours has missed 14,400
checkpoints.

## Design

- **The regional Raft driver is reused**, with one member per region and rejoin off. Its writes are
  commands in the regional log, so a deposed regional leader can neither vote nor acknowledge.
- **Nobody reports to the global leader.** Heads already reach every region with their dependencies,
  also through relays, so the leader proposes its own newest cut.
- **Committed entries are not stored twice.** An entry is rebuilt from its checkpoint for a region
  that lags.
- **The recorded commit index is the lower of the commit index and the durable index.** A leader can
  learn of a commit before its own write is applied, and a follower's stored suffix may be about to be
  replaced.
- **Each head must balance by itself** (`issued + credited = available + held + released +
  redeemed`). Any consistent cut of such heads conserves money. Without this check one bad head would
  be recorded and would fail every later cut; with it, the region at fault gets an alarm and the
  others continue.
- **Ticks are 100 ms, heartbeats 500 ms and the election timeout 2 to 4 s**, which exceeds a round
  trip relayed over two 700 ms links.

## Cold start

Simulated, with a 200 ms round trip and a 400 ms handshake; one seed.

| Regions | First checkpoint after a normal election timeout | With an immediate campaign |
|---|---|---|
| 2 | 3.3 s | 1.2 s |
| 3 | 3.0 s | 1.2 s |
| 8 | 2.6 s | 1.2 s |

The lowest reachable region campaigns as soon as a majority becomes reachable. The pre-vote keeps that
from deposing a leader. The first checkpoint is the leader's empty entry; the first that covers every
region follows at 2.3 s, against 4.4 to 5.0 s.

## Faults

Simulated, at a 200 ms round trip unless stated.

| Fault | Result |
|---|---|
| The leader's region is cut off | Two further checkpoints within 2.9 s (2.0 to 2.1 s when another region is) |
| Any one of three links is cut | All three regions keep appearing in checkpoints |
| Eight regions connected in a line, 100 ms per link | All eight keep appearing |
| 700 ms links, one of them cut | No change of term in 30 s, on 8 seeds |
| 14,400 missed checkpoints | Caught up 8.1 s after the heal, in messages of 64 KiB with 8 in flight |

The harness has one signature per head and charges no time for verification. With four signatures, the
catch-up has larger entries and about 6 s of signature checks (calculated at 50 µs each). They run one
message per poll, so that channels are served in between.

## Limits

`fork-detection.md` covers checkpoints after a region has forked or was rolled back.
