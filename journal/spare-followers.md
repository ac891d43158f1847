# Spare followers and the commit pipeline

## Problem

In the baseline, 21 replicas at 3,000 transfers/s per region kept the disk 100% busy with 40,000 requests/s of under 3 kB, and used about 12 cores, most of it waking threads. Local p99 was 27 to 52 ms. Self-clocked batching takes every sync that the disk offers, so nothing was left for a replay.

## Options

- **Hold commit notices.** A follower without clients of its own learns of a commit from the next append, or within 10 ms.
- **Spare followers.** The leader sends at once to three followers, and every 10 ms to the other three. When a commit takes 2.5 times as long as usual, it sends to all, and the fastest three take over. Raft dissertations and EPaxos call the first half thrifty replication.
- **One uncommitted block instead of two.**
- **Two HTTP worker threads instead of six.**

The commit "Batch the stream to spare followers, with switches for the variants" has them all. Each ran three times on an otherwise idle 32-core machine: 3 x 7 replicas, 360,000 accounts per region, 8 s measured. CPU is for the whole run, with set-up and checks. The ranges cover three regions and three runs.

| Variant | CPU, s | p50, ms | p99, ms |
|---|---|---|---|
| Baseline commit | 169-181 | 2.8-3.3 | 6.9-14.4 |
| Nothing held, two blocks | 161-165 | 2.9-3.2 | 6.2-29.1 |
| Commit notices held | 162-165 | 2.9-3.1 | 6.2-15.0 |
| Notices held, spare followers | 137-140 | 2.4-2.7 | 5.7-36.7 |
| Nothing held, one block | 150-151 | 2.6-2.9 | 4.6-18.8 |
| **Notices held, spare followers, one block** | 125-127 | 2.6-2.9 | 4.3-20.8 |
| Spare followers, two blocks, two workers | 137-138 | 2.5-2.7 | 12.0-51.5 |
| Spare followers, one block, two workers | 125-126 | 2.6-2.7 | 4.5-16.9 |

Spare followers save 15% of the CPU by themselves, and one block 8%. Holding commit notices alone and fewer workers save nothing measurable. Notices are still held, because the same queue carries them.

## The wrong guess

The p99 column made no sense at first: one region would have 5 ms and its neighbour 21 ms in the same run. In every row, a high p99 was about four times the load generator's own send delay for that region. The generator had one thread per region, half busy, and any slowdown of that thread saturated it. With three threads per region, later runs of the chosen variant gave 3.9 to 5.3 ms in five of six runs, and 8.2 to 9.0 ms in one. So part of the baseline commit's tail was the generator's, and its p99 cannot be compared with later figures unless it runs under the same generator (`--server-binary`).

## Cost

An entry is on a bare majority for up to 10 ms longer. A stall of one of the three followers delays a commit by at least 1.5 ms before the others are asked. On separate machines with their own disks the saving is smaller and this cost remains; that was not measured.
