# The Raft driver

## Problem

One sans-IO driver serves the regional and the global group. It must overlap replication with
syncs, send few messages, fail over quickly, replay from a seed, and count members by the rule in
[rejoin.md](rejoin.md). All figures below are from the virtual network of the crate's tests, with
7 members, 5 steps per tick, and one step per message or sync. None is a wall-clock measurement.

## How much of raft-rs to use

The choice was made by reading raft-rs 0.7; a `RawNode` version was not built. The driver uses `Raft`
for terms, votes, log matching and flow control, and replaces these parts:

| raft-rs | Problem | Driver |
|---|---|---|
| `Ready` | Delivers only entries that are durable locally, and holds every follower message behind the pending write | Holds only acknowledgements and vote grants |
| Commit, election and check-quorum on any majority | Cannot discount a member | Restores the commit index after each step and computes its own; withholds grants until they are a quorum |
| Election timer | Draws from an unseeded generator | Its own seeded timer |
| ReadIndex | One queue entry and one broadcast per request; a reused context gives a stale read; each reply may trigger an append | Numbered rounds, with one slot per member |
| Commit index in heartbeats | Panics a follower whose log became shorter | The follower bounds it by what it matched |
| Protobuf messages | RUSTSEC-2024-0437; can express local messages | A serde enum, validated before raft-rs sees it |
| Storage errors | Panic | Recorded, and returned by every later poll |
| Leadership transfer | Refuses proposals for up to an election timeout while still the leader | Sends `TimeoutNow` behind the last append and steps down |

The cost is a dependence on raft-rs's public fields, so an upgrade needs the randomized test.

## Messages

Within one output, consecutive appends are concatenated, acknowledgements and heartbeats collapse to
the highest, and the commit index is set on whatever is already going to that follower. A follower
with nothing else coming gets a `Commit` message at once, which has no reply. raft-rs would send an
empty append and get an acknowledgement, for 4 messages per isolated entry (calculated).

| Load | Messages per follower, heartbeats included |
|---|---|
| One entry per step | 2.09 per entry |
| Ten entries per step | 2.09 per ten entries |
| One entry per 5 steps, so no pipelining | 3.20 per entry |
| 1,000 simultaneous reads on each follower | 4 in all |

Deferring `Commit` until the next append would save up to one message in three, and was not tried:
followers answer clients from their own apply, so it adds directly to latency.

## Failover

A follower whose connection to the leader closes gives up that leader's lease. Members then start
pre-votes in index order, 2 ticks apart, and one that grants a vote postpones its own turn. Members
that still hear the leader ignore pre-votes, so a minority with broken connections changes nothing.

Steps from the leader's crash to the next commit, over 100 seeds, with 0 to 3 lagging followers. The
election timeout is 150 to 299 steps.

| Version | Median | Maximum |
|---|---|---|
| No hint | 177 | 261 |
| Hint, cancelled by any message from the leader | 175 | not recorded |
| Hint, and the leader's messages are ignored for 2 ticks | 16 | 44 |

The first version of the hint helped in 11 of 100 seeds. A message still in flight renewed the dead
leader's lease. That can also happen over TCP, when each direction has its own connection.

## Other defects that the tests found

In a group of one, raft-rs becomes the leader before its term is durable, so after a crash it led
the same term again. The driver now waits for the sync. For the same reason, any candidate's timeout
starts only when its vote is durable: a sync slower than the timeout would otherwise never elect. That was
not enough: see [slow-replicas.md](slow-replicas.md).

## Bounds

- Lagging followers together gain at most 1 MiB plus one message per tick on the log. At first that
  limited only reads from disk, and all that they were sent. Three that returned got up to 32 MiB each
  from the cache at once, and under a load above a third of the limit they never caught up.
- Entries that are not durable stay in memory, up to the larger of `cache_bytes` and one replication
  window. Beyond that a follower drops appends, and a leader stops advancing its commit index. The
  caller bounds uncommitted proposals, and decides when a slow leader transfers its leadership.
- The stored commit index covers only entries that were already durable, so a torn batch cannot
  leave it pointing at a stale suffix. A new commit index alone causes no write.
