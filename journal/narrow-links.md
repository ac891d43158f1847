# Drains on narrow and lossy links

## Problem

The transport had been measured alone (`wan-transport.md`). The `drain-*` scenarios put the whole
ledger on it. Their first run kept every promise, and showed five faults in performance.

## Method

`zledger bench` on 8-core AMD EPYC virtual machines, one scenario per machine, with `replica_count`
lowered to 3, or to 1 where stated. With 3 x 3 replicas, the relay and the load, such a machine is
saturated: baseline p99 was 8 to 46 ms, and p99 ratios were mostly 2 to 14, so these runs say nothing
about the ratios. Machines differ in speed, and each figure is one run. The builds also took in
unrelated commits of the same hour.

Goodput is the encoded transfers of one direction's backlog, 30.5 bytes each, over the time from the
heal until the last is final at its source. It includes about 1.8 s of reconnection and round trips.

## Results

No run had a violation. After the fixes, no link entered autonomous mode during a drain.

| Scenario | Replicas | Before | After |
|---|---|---|---|
| Hot account, 6 million | 3 | 19.0 s | 18.0 s |
| 30% refunds | 3 | 19.8 s | 18.4 s |
| 5% loss | 3 | 19.7 s | 19.6, 18.7 s |
| 5% loss in bursts of 20 | 3 | 37.1 s | 19.0, 19.5, 17.3, 19.1 s |
| Leader killed | 3 | 19.3 s | 17.3, 17.4 s |
| 10 Mbit/s configured as 1000 | 1 | 31.2 s | 23.0, 24.5, 24.6 s (6.0-6.4 Mbit/s) |
| The same | 3 | 33.5 s | 31.1 s |
| 20 Mbit/s, both directions | 1 | 9.0, 15.9, 16.2 Mbit/s | 16.1-16.9 Mbit/s, eight runs; 16.3 on the last build |
| The same | 3 | 8.3 Mbit/s | 14.7-14.8 Mbit/s, three runs |
| 100 Mbit/s, replay floor raised to 450,000/s | 1 | | 84.9, 85.5, 84.7 Mbit/s |
| The same, replay pacer unchanged | 1 | | 58.8, 64.1, 79.6, 84.8 Mbit/s; 85.8 and 86.3 on the last build |
| The same | 3 | 50.9 Mbit/s | 42.5 Mbit/s |
| 1 Mbit/s, 60,000 each way, 500 transfers/s | 3 | 44.0 s | 34.1, 34.1, 32.6 s |
| 8 regions, 560,000 | 3 | 88.2 s | 7.3, 7.8, 7.9, 9.1 s |

The first five drains are limited by the replay pacer or the CPU. At 100 Mbit/s, 80% of the link is
330,000 holds/s, which is above the pacer's floor of 260,000/s (64 Mbit/s). The goodput then depends on
whether local latency lets the pacer rise. On a saturated machine the 20 Mbit/s link is idle part of
the time; the likely cause is that the transport's threads have a low priority.

## What was wrong

**A range without its head repeated the whole window.** Heads and ranges use different connections.
If an outage began between the two, the range stayed in the receiver's queue, failed its proof against
the next session's head, and restarted the stream after the sender had queued 48 MiB. That cost 25 s
at 20 Mbit/s, apparently in three of five runs; the log of one was read. A new session now drops such ranges before its first status.

**Control traffic took about 4 Mbit/s of each direction**, estimated from the relay's byte counts: a
head with its proofs per seal, each sent twice. While holds in either direction or heads lag by two
round trips and 250 ms, a link now carries 8 heads a second, and nothing is sent twice while the bulk
lane has a backlog. A budget from the configured bandwidth was not built, because it would miss a link
that is slower than configured. The limit on heads, together with the next fix and rarer
acknowledgements, took the 10 Mbit/s drain from 33.5 to 27.2 s and the 1 Mbit/s one from 44.0 to 31.5 s.

**Loss bursts ratcheted the rate down.** In a round of 200 packets, two bursts exceed the 15% threshold.
The experiment then "confirmed" overload, and the smaller rounds made the next false signal more
likely: one direction crawled at about 3 Mbit/s. Below 3 MB, a round's loss now counts only as far as the
three rounds before it had it too. The drain went from 37.1 to 20.5 s.

**Handshakes collapsed under CPU shortage.** With 8 regions on one machine, 56 diallers kept the
transport's threads so busy that handshakes outlasted their timeouts, and links stayed down for 30 to
80 s. Dialling now pauses in proportion to the lateness of its own timer, and 8 attempts are accepted at
a time instead of 256. On one machine, that alone took the drain from 27.7 to 7.3 s.

**A 1 Mbit/s drain showed no progress for 15 s at a time.** The first guess, that outcomes waited behind
bulk data, was wrong: they have their own connection. A segment is delivered whole, and its
retransmission waits for the segment in transmission, so data arrived 1 MiB at a time. With segments of
64 KiB the backlog fell every 2 to 4 s, but the limit of 1,024 segments then bounded a lane at 64 MiB:
200 MB at 1000 Mbit/s took 2.65-2.91 s instead of 2.34-2.45 s, on another machine. With 128 KiB the
backlog stood still for up to 8 s. Segments now have 64 KiB and a limit of 2,048, and the 200 MB take
2.18-2.40 s.

Two smaller changes fill the link:

| Change | Gain | Cost |
|---|---|---|
| The window covers the shortest round trip plus a tenth, up to 25 ms | Not measured by itself | A queue of that length |
| quinn's pacer sees 1.2 times the window until the real one is full | Ledger at 100 Mbit/s: 77.1 to 84.9 Mbit/s. Transport alone, 100 MB, alternating: 9.13-9.19 s to 8.90-9.17 s. None at 1000 Mbit/s | Probe p99 rises by 20 to 35 ms |

## WAN bytes

`wan_bytes_per_transfer` counts all links for the whole drain, so it includes the live load, heads,
checkpoints and mirror updates, and falls as the backlog grows. It was 41 to 45 in the drains of 6
million without a fault (43 to 50 before), 41 for 6.4 million in one direction, and 49 at 20 Mbit/s (51
before, or 75 with the repeated window). The bulk stream itself needs about 32. The rest was not broken
down by message type.

## BBR under the ledger

`wan-transport.md` compares the controllers on the transport alone. With one replica per region:

| Scenario | Rate-based | BBR |
|---|---|---|
| 20 Mbit/s | 16.1-16.9 Mbit/s | 15.3, 12.9 Mbit/s |
| 5% loss, limited by replay, alternating | 16.3, 17.0 s | 18.8, 15.5 s |

Rate-based control stays the default. `bandwidth_mbit = 0` in `server.toml` selects BBR.

## One channel, or a second lane for live transfers

A live transfer waits for the rest of its direction's drain. [live-lane.md](live-lane.md) compares that
with a prototype of a second lane.

## With 24 MiB of credit from the start

2 x 1 replicas at a round trip of 250 ms, both builds at the same time on a busy machine, one run each. Both have the quota's pacer.

| Link | 2 MiB at first | 24 MiB |
|---|---|---|
| 20 Mbit/s, 61 MB | 17.5 Mbit/s | 17.4 Mbit/s |
| 10 Mbit/s configured as 1000, 19 MB | 5.5 Mbit/s | 6.9 Mbit/s |
| The same with 74 MB, on later builds: under load; idle | | 7.5; 7.9 Mbit/s |

So the misconfigured link still misses 80%. In the run under load, the host's noise held the pacers at their floor for half of the drain.

## The backoff on an overloaded runtime

One redial took 53 s on a loaded machine, and left no trace. One cause was found by reading: the backoff counted 16 dial intervals, and a late timer
stretches each to 2 s. Handshakes that fail for lack of CPU start both, so the known leader was dialled every 17 to 40 s. The backoff is now 1.6 s of
time. That this was the cause of the 53 s is not shown.
