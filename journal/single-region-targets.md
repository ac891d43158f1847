# One region: throughput, single requests, latency and failover

## Problem

The targets for one region of 7 replicas had never been measured: 300,000 batched transfers/s, 60,000 single requests/s, a p99 of 2.7 ms at 3,000/s, and commit gaps of 150 ms after a kill and 600 ms after a pause. The first runs met all but the latency, so only that was worked on.

All figures are from an otherwise idle 32-core AMD EPYC VM with one disk.

## Where the time goes

Cores in use, by thread name, over all 7 replicas and the generator:

| Load | Network | Node | Log | Executor | Maintenance | Generator |
|---|---|---|---|---|---|---|
| 3,000/s and 500 reads/s | 0.8 | 1.2 | 0.6 | 0.3 | under 0.1 | 0.5 |
| 60,000 single requests/s | 6.3 | 1.3 | 0.6 | 0.7 | 0.1 | 5.7 |
| 590,000 batched/s | 5.3 | 0.8 | 0.3 | 3.6 | 1.6 | 1.4 |

A single request costs about 100 us in the leader's network threads, and as much in the generator. The first guess was that JSON, signing, metrics or credential checks would stand out. A `perf` profile, taken on a busy machine, shows that none reaches 1% of all samples. Socket writes take 16%, context switches and wake-ups about 14%, and the allocator 7%; the rest is spread thinly over `h2`, `hyper` and `axum`. So that path was left as it is.

At 3,000/s, a transfer passes ten thread wake-ups and one sync: generator, network, the leader's node, a follower's node, its log, its node, the leader's node, executor, network, generator. The generator's own timer wake-up has a p99 of 0.3 ms, and a bare sync has a p50 of 0.15 ms and a p99 of 0.8 ms. Wake-ups of idle virtual cores, not computation, therefore limit the latency. Only polling would remove them, at a core per thread, which 21 replicas on one machine cannot afford.

## Options

Each line is one change by itself, at 3,000/s with 200,000 accounts, for 8 s. Each figure is one run. The second group ran after the log began to bypass the page cache.

| Variant | p50, ms | p99, ms | Node, log and executor cores | Result |
|---|---|---|---|---|
| Unchanged | 2.02, 1.97 | 3.03, 3.09 | 2.1 | |
| Two uncommitted blocks | 1.74, 1.83 | 2.75, 2.89 | 2.6 | **Kept as `overlap_rounds`** |
| Eight runtimes of one thread, each with its own connections | 1.89, 1.95 | 2.88, 2.94 | 2.1 | p99 at 60,000/s rose from 5.7 to 21 ms |
| Two network threads instead of eight | 1.95 | 2.85 | 2.1 | Even four saturate at 58,000/s |
| No transparent huge pages | 2.08 | 3.22 | 2.1 | No gain |
| The allocator never returns memory | 1.93 | 2.88 | 2.1 | Near the noise, and memory would not shrink |
| Unchanged, second group | 1.80 | 2.77 | 2.0 | |
| Two uncommitted blocks | 1.62 | 2.52 | 3.0 | |
| Four uncommitted blocks | 1.73 | 2.78 | 2.7 | No gain over two |

[Spare followers](spare-followers.md) found that overlapping rounds do not help when 21 replicas share a disk. So the setting is off by default, and a local cluster turns it on only with four cores for each replica. A round overlaps only a block of at most 1 KiB, so batches and replays are not split further.

The commit "Add switches and probes for the replay variants" has the runtimes of one thread, and the next commit reverts it.

## What is left of the tail

With 18 million accounts, p99 is about 0.3 ms higher than with 200,000. One run with overlap switched background work off and on for 8 s at a time:

| Switched off | p99, ms |
|---|---|
| Nothing | 2.90, 2.99, 2.89 |
| The sync of the derived files | 3.05 |
| The scrub | 2.67, 2.75 |
| The scrub and the activity index | 2.86 |
| All three | 2.78, 2.73 |

The scrubs of seven replicas on one disk cost about 0.2 ms. Whether that is their reads or their hashing was not isolated; smaller reads and an idle scheduling class are untried. The scrub stays at its rate, because it is what finds damage in time. Even without it, p99 is at the goal and not under it.

The latency runs were too short to contain a snapshot or an index merge.

## Results at full size

Two runs of each scenario with new seeds, and one of `latency`. The host was contended during the second runs.

| Measure | Runs |
|---|---|
| Batched transfers/s | 589,000; 572,000 |
| p99 at 30,000 single requests/s | 4.4; 5.3 ms |
| p99 at 60,000 single requests/s, for 30 s | 6.6; 11.5 ms |
| p99 at 3,000/s | 3.58 ms |
| Commit gap after a kill | 19; 45 ms |
| Commit gap after a pause | 479; 459 ms |
