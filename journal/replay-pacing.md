# Replay pacing

## Problem

A region drains 6.5 million credits and 6.5 million releases through the same log as its live transfers, and local p99 must stay under twice its baseline. The baseline commit took 51 s with ratios of 2.8 to 3.7. A better baseline makes the ratio harder: at a p99 of 4.5 ms, the whole replay may add 4.5 ms.

## Measurements

One run each on an otherwise idle 32-core machine: 3 x 7 replicas, 3 million accounts and 2.5 million buffered transfers per region. About 3 s of each drain is the reconnect and hold-down. A rate counts holds and outcomes together, and the slice is the most that one block takes. The commit "Batch the stream to spare followers, with switches for the variants" has the switches.

| Pacer | Slice | Drain, s | Baseline p99, ms | Drain p50, ms | Drain p99, ms | p99 in the next 3 s, ms |
|---|---|---|---|---|---|---|
| Feedback, target 1.5x | 2,048 | 18.4 | 4.4-5.0 | 3.7 | 9.7-11.3 | 10-11 |
| Feedback, target 2x | 2,048 | 14.3 | 3.9-4.2 | 4.8 | 12.7-14.3 | 19-23 |
| Fixed, 400,000/s | 1,024 | 16.0 | 5.1-5.3 | 4.1 | 9.4-10.4 | 18-21 |
| Fixed, 800,000/s | 2,048 | 12.6 | 8.2-9.0 | 8.8 | 20.8-21.5 | 20-22 |
| The same, no spare followers | 2,048 | 11.6 | 5.1-5.4 | 8.2 | 17.7-19.3 | 18-20 |
| Fixed, 1,500,000/s | 6,000 | 11.7 | 3.9-4.1 | 11.2 | 62-78 | 74-78 |

The two runs that would have tested no zero-filling and two uncommitted blocks during a replay ran out of time and gave no result.

- Above about 600,000/s the drain gets no faster and only the latency grows. The limit was not identified.
- A small slice at a steady rate beat the feedback pacer on both counts. The feedback pacer's rate swings, and each peak shows in the p99.
- Spare followers do not help during a fast replay.
- The seconds after a drain are as slow as the drain. Mirror scans, index merges and snapshots that waited for it all start then.

## Choice

Feedback stays, because a fixed rate is right for only one machine, but between narrower limits: a slice of 768, a target of 1.4x, and a floor of 260,000/s, which drains the reference backlog in under a minute. Background writes sync every 256 KiB instead of every MiB, at 8 MiB/s instead of 16, on threads of lower priority, and QUIC has its own threads. These were changed together and measured only together, in the reference run of `docs/performance.md`.

The small slice had a flaw. In a reference run during which the host took 40% of the virtual CPUs' time, a region committed only about 100 blocks/s. Slices of 768 then carried half of the floor, and the drain took 105 s. The bucket now keeps filling at the floor rate, up to 4,096, when blocks are rare.

## What is left

A 15 s drain needs 1.1 million/s. Replay inside Raft entries cannot give that at this p99, because a local transfer waits for the sync and the execution of the slice in its block. Staging parcels on the replicas ahead of time, and ordering only their ranges, is not built.
