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

## The first tuning

Feedback stays, because a fixed rate is right for only one machine, but between narrower limits: a slice of 768, a target of 1.4x, and a floor of 260,000/s, which drains the reference backlog in under a minute. Background writes sync every 256 KiB instead of every MiB, at 8 MiB/s instead of 16, on threads of lower priority, and QUIC has its own threads. These were changed together, and never measured on an idle machine.

The small slice had a flaw. In a reference run during which the host took 40% of the virtual CPUs' time, a region committed only about 100 blocks/s. Slices of 768 then carried half of the floor, and the drain took 105 s. The bucket now keeps filling at the floor rate, up to 4,096, when blocks are rare.

## Where the time went

Timestamps in the leader split a request's latency into stages. At 775,000/s, on an idle machine:

| Stage, p50 in ms | No replay | Replay |
|---|---|---|
| Waiting for the previous commit, and wake-ups | 1.1 | 1.6 |
| Commit | 1.2 | 2.0 |
| Execution of the block | 0.1 | 1.1 |

The unidentified limit above was the commit cycle: 400 blocks/s times the slice.

## Inside Raft entries, or staged ahead

The plan was to stage parcels on the replicas and order only their ranges, on the guess that the disk could not sync 380 MB/s in small writes. A probe of both write patterns for 21 replicas, on two 8-core machines, refuted that.

| Pattern | Sync p50, ms | Sync p99, ms |
|---|---|---|
| No replay | 0.47-0.60 | 1.42-2.39 |
| 18 kB in each log sync | 0.69, 0.78 | 2.41, 2.71 |
| Staged in synced writes of 256 KiB | 0.85, 0.92 | 3.14, 3.92 |
| Staged in synced writes of 1 MiB | 0.71, 0.71 | 2.38, 2.56 |

Staging saves no disk time, and leaves execution where it is. It could save part of the 0.8 ms that a commit grows by, but every reader of the log (repair, rejoin, scrub, backup, export) would need a second store. It was not built beyond this probe.

## Split rounds

A round now proposes two blocks with one append and one sync: the small submissions, then the slice. The first is executed and answered at once, and the slice executes while the next round commits. Windows of 1.5 s in one drain, latency inside the leader:

| Variant | Rate, 1,000/s | Wait for execution p50, ms | p50, ms | p99, ms |
|---|---|---|---|---|
| One block | 854 | 1.6 | 6.0 | 14.5 |
| **Two blocks** | 810, 832 | 0.1 | 4.8, 4.8 | 12.5, 11.7 |
| Two blocks, three unexecuted slices instead of two | 856 | 0.2 | 5.1 | 32.2 |
| Two blocks, a lower rate | 713 | 0.1 | 3.6 | 9.6 |
| Two blocks, a higher rate | 917 | 0.2 | 6.0 | 18.7 |

Two rounds in flight, executing on followers only every 10 ms, no zero-filling, and not indexing credits each changed nothing beyond the noise. The commit "Add switches and probes for the replay variants" has the switches that remained, and the next commit reverts it.

## Steering by the tail

The mean says little about the p99 that the limit is on. The pacer now learns the normal p99, and steers the rate so that a tenth of the requests exceed a multiple of it. With a multiple of 1, the reference drain took 42 s at a p50 of 3.2 ms, near the floor. Its p99 was 51 to 86 ms all the same, from two causes that no pacer could see:

- A snapshot or a mirror scan held the account table when the replay began, and execution copied 32 KiB for nearly every credit, with eight page faults each. Shared pages now keep changed rows aside.
- After a long outage the replay starts as a flush, 2 s before the link reconciles. The mirrors did not count a flush as a replay, and started their scans in those 2 s.

[thread-placement.md](thread-placement.md) and [direct-writes.md](direct-writes.md) have the other changes.

With all of them, single runs of the reference scenario, its baseline and rejoin phases halved, gave:

| Normal p99 | Multiple | Drain, s | Baseline p99, ms | Drain ratio | Ratio in the next 15 s |
|---|---|---|---|---|---|
| Median of 42 s | 1.25 | 16.3 | 4.6-5.1 | 2.2-2.7 | 2.0-2.1 |
| **Lower quartile of 170 s** | **1.25** | 19.8 | 5.3-5.5 | 1.7-1.8 | 1.6-1.8 |
| Lower quartile of 170 s | 1.5 | 21.4 | 4.0-4.1 | 2.1-2.2 | 1.9-2.0 |

The median had learned the outage's latency, which background work raises. The last two rows also have exclusive halves of the cores and staggered snapshots. Merges were slowed afterwards, for the last column; that was not measured by itself.

## What limits it

The roofline for 19.5 million transfers of 30.5 bytes is about 5 s: 1.3 s to reconnect and for the last round trip, and then the largest of 0.8 s on each link, 2.6 s for 4.2 GB of log at 1.6 GB/s, and 3.4 s of CPU on 32 cores. The drain's real cost is 150 core-seconds in executors and 50 in other threads, at 0.55 us for each credit or release, because 21 replicas share the caches and the memory bus. In an executor, account lookups take 29%, SHA-256 16% and decoding 13%.

Live traffic already takes 12 cores, mostly in wake-ups. At 860,000/s the machine has 22 busy cores, a commit takes 2.0 ms instead of 1.1, and the p99 more than doubles. So 15 s is within reach of the hardware, but not within twice a p99 of 4 ms: the calmer the baseline, the slower the pacer must drain. Untried: hashing several leaves at once, storing each hold's row number, and zero-filling the log during the outage.
