# WAN transport

## Problem

After an outage, each direction of a link must carry about 120 MB at a round trip of 250 ms and
0.5% loss, and that time is part of the drain time. Meanwhile probes must report the link's own
round trip, or replay would trip the autonomous-mode threshold. The rest of the time the link
carries small messages whose p99 is the cross-region p99.

The design prototype had measured under 1 Mbit/s for quinn's Cubic at 1% loss, probe round trips of
0.6-1.2 s on a connection shared with bulk data, and `too many gaps in stream buffer` on one long
stream. Those were not measured again. They fixed the starting point: a rate-based controller, a
separate control connection, and short streams.

## Method

`cargo run --release -p zledger-wan --example measure -- [OPTIONS] bulk|latency|outage` runs two
endpoints and the relay in one process. Unless stated: 250 ms round trip, 5 ms jitter, 0.5% loss,
1000 Mbit/s, a 100 ms drop-tail queue, both directions at once, a fresh session. The machine was a
32-core AMD EPYC VM that was compiling other code (load average 4-20). Ranges are over three runs;
a single figure is one run.

## Congestion control: configured rate or BBR

200 MB each way, at most 120 MB unacknowledged. The 1000 Mbit/s runs alternated.

| Link | Rate-based: time | Probe p99 | BBR: time | Probe p99 |
|---|---|---|---|---|
| 1000 Mbit/s, no loss | 2.00-2.06 s | 265-268 ms | 4.3-4.6 s | 452-462 ms |
| 0.1% loss | 2.27-2.33 s | 268-277 ms | 4.6-5.6 s | 358-456 ms |
| 1% loss | 2.56-2.80 s | 275-409 ms | 5.4-6.0 s | 363-433 ms |
| 5% loss | 2.85-3.00 s | 263-273 ms | 5.8-14.7 s | 352-365 ms |
| 100 Mbit/s, 1% loss | 18.8-19.1 s | 261-263 ms | 18.9-19.5 s | 456-457 ms (p50 452) |
| The same, configured as 1000 | 21.0-24.1 s | 422-447 ms (p50 259-266) | | |

The wire limit at 1000 Mbit/s is about 1.8 s, including the one-way delay. The rest is loss
recovery at the tail. BBR keeps the queue full, which would hold a 250 ms link above the 400 ms
needed to leave autonomous mode. It remains as a switch, `bandwidth_mbit = 0`, for links of unknown
rate.

Other conditions, rate-based, one run each:

| Condition | Result |
|---|---|
| 1% loss in bursts of 20 | 2.25 s |
| 40 ms jitter | 2.52 s |
| 25% loss, 100 MB | 4.1 s |
| Round trip alternating between 300 and 700 ms every 4 s, 2,000 MB | 586 Mbit/s, no queue drops |
| 500 Mbit/s configured as 1000, 500 MB | 369 Mbit/s, probe p50 270 ms |
| 10 Mbit/s configured as 1000, 20 MB | 19.8 s, probe p50 281 ms |
| 2 ms round trip | 405 Mbit/s (cause not investigated) |

A longer round trip can be a queue or a new route, and heavy loss can be overload or a bad line. No
passive rule separates them, so the controller halves its rate for two rounds and observes whether
the signal disappears. Rounds with little traffic never lower the rate; otherwise the control
connection would react to the bulk connection's queue.

Starting at the full configured rate has a cost: on a slower link, each session's first burst fills
the queue until feedback arrives. That is the p99 of the table's last row. Slow start would avoid
it, and would add round trips to every drain on a correctly configured link, as BBR's times show.

**The sender's window matters as much as the controller.** A 256 KB message usually loses a packet
at 0.5%, so its bytes stay unacknowledged for two round trips. 120 MB took 2.24-2.27 s with 48 MB
outstanding, and 1.58-1.83 s with all of it queued at once.

### A stall is no measurement

In a drain on an overloaded host, one direction delivered about 6 MB/s for 12 s while 40 MB waited to be sent. Later runs logged the
estimator: a thread of a replica or of the relay stalled, one round took 370 to 490 ms, and the experiment found the signal gone. So the
link's rate became that round's delivery rate, 32 to 69 MB/s, which was only the sender's pace. It then grows by 1.5% a round for 12 rounds,
and each further stall lowers it again. A log at a load average of 200 showed that sequence down to 1 MB/s. It also showed a second cause: the pacer's late timers
kept a waiting backlog at 30 to 55% of the window, and the rate grew only above 60%. In an unpaced reference drain on another machine, with steal time, three of six
links slowed to 5 to 15 MB/s in the same way, without such a log. This may be the [tail of regions](drain-time.md#what-it-shows) that was blamed on the pacers.

- A round without added loss that used at most 60% of the window starts an experiment only if the next round is delayed too. A narrow link with a long queue is then overloaded for one more round.
  Ignoring all such rounds was rejected: that queue could grow to 60% of the configured window.
- After such an experiment, the rate grows by 25% a round at once. In the fluid model, it returns from 35 to 125 MB/s within 9 rounds; before, it was at 37 MB/s by then.
- The rate also grows in a round in which quinn always had data waiting.

### Rejected: exact pacing

quinn paces at 1.25 x window / round trip, so a burst could queue a fifth of a round trip. The first
version reported a smaller window until the pipe was full, to pace at exactly the rate. The guess
was wrong. At 100 Mbit/s the pipe never filled, probably because millisecond timers already make
the pacer slower than nominal. Alternating runs:

| | Smaller window | Full window |
|---|---|---|
| 50 MB at 100 Mbit/s, 1% loss | 6.17-6.34 s, probe p99 259 ms | 5.17-5.27 s, probe p99 261-263 ms |
| 200 MB at 1000 Mbit/s, 48 MB outstanding | 3.23-3.49 s, probe p99 257-272 ms | 3.05-3.30 s, probe p99 267-270 ms |

The commit "Add the QUIC transport between regions" has that code. With the full window and a load
average of 20, three other runs saw a probe p99 of 335-348 ms without a queue drop. Whether the
cause was pacing or CPU contention was not determined.

## Small messages: send them twice

A lane is ordered, so one lost packet delays every message of the next round trip. Segments are
numbered, and one of up to 4 KB is sent again 5 ms later while its lane is lightly loaded. One-way
latency of 100 control messages of 2 KB and 50 bulk messages of 1 KB per second, for 20 s (the
minimum is 125 ms):

| Loss | Once: control p99 | Bulk p99 | Twice: control p99 | Bulk p99 |
|---|---|---|---|---|
| 0.5% | 392 ms | 395 ms | 129-134 ms | 129-135 ms |
| 5% | 640 ms (p50 333) | 603 ms | 452-549 ms (p50 128), two runs | 134-352 ms, two runs |

It costs up to about 2% of the link per lane, and CPU for the extra wake-ups: the whole process used
4.4 s instead of 3.0 s at similar machine load. It cannot hide a loss burst that covers both copies.

## Resuming after an outage

Time from the heal to the first bulk message, slower direction:

| Outage | Result | Session |
|---|---|---|
| 0.5 s, 1.2 s, 2.1 s | 456-541 ms | survives |
| 2.8 s | 478-842 ms | times out around the heal in some runs |
| 5 s, 20 s | 649-682 ms (the other direction: 532-564 ms) | new |

- **Overlapping dials.** The prototype dialled once a second and needed 1.1-1.4 s. Now the last known
  leader is dialled every 100 ms and all replicas every 400 ms. An attempt opens its three
  connections in parallel, and the lower region selects one attempt, so data flows after 2 and 2.5
  round trips. Dialling seven unreachable replicas costs about 0.1 core per link.
- **Keep-alives may exceed the congestion window.** If an outage loses a full window, quinn waits for
  a probe timeout that doubles each time. Without this exception, outages of 1.2 s and 2.1 s took
  593-1,664 ms (two runs each). BBR does not have the exception.
- An outage that ends just before the 3 s timeout is the worst case, because the session is given up
  after the heal. One run at 2.7 s took about 1 s.

## CPU

At 1000 Mbit/s in both directions, two endpoints and the relay together used 5.0-7.0 CPU seconds per
400 MB.

## Not measured

Competing traffic, real networks, and hosts where `net.core.rmem_max` is below 4 MiB.
