# The cost of a drain in the executor and on the disk

[replay-pacing.md](replay-pacing.md) decides how fast a replay may go. This entry lowers what each
delivery, a credit or a release, costs.

## Problem

With the backlog evicted from the page cache, the reference drain on one machine took 33 to 36 s at a
p99 ratio of 2.2 to 3.0. With a cached backlog it had taken 23 to 31 s at 1.5 to 1.8.

## Method

3 x 7 replicas on an otherwise idle 32-core machine with one virtual disk, under the reference load. A
temporary patch fixed the pacer's rate, and switched variants in windows of 1.5 to 2 s within one
drain. It had 3 million accounts per region unless stated. Latency is at the client, as the mean of the
regions. A window has about 4,000 requests per region, so p99 values less than 1.5 ms apart are equal.

*Alone* means `cargo run --release -p zledger-state --example measure_replay`: one thread, uniform over
18 million accounts, on a busy machine with AVX-512. Its figures drift by up to 40% between runs, so a
pair comes from runs whose unchanged steps took the same time, or from one run.

## The cold outbox

The guess was that a release blocks the executor while it reads its parcel. **That was wrong.** The
99.9th percentile of those reads was under 1 ms, cold or not. The kernel read the outbox ahead by
8 MiB, seven replicas reach the same offset at the same moment, and every log's sync queued behind them.

| Outbox reads, 600,000 deliveries/s | Log sync p99, ms | Local p99, ms |
|---|---|---|
| No replay | 1.2, 1.3 | 5.0, 5.0 |
| The kernel's read-ahead | 6.9, 4.2, 11.7, 22.3 | 19.5, 19.5, 27.1, 126.2 |
| **No kernel read-ahead; `POSIX_FADV_WILLNEED` of 256 KiB** | 2.2, 1.9 | 8.1, 10.1 |
| Direct reads on another thread, 256 KiB | 2.6, 2.4 | 8.2, 9.0 |
| The same, 64 KiB | 3.3, 7.3 | 10.3, 16.1 |
| The same, 1 MiB | 4.0, 2.9 | 12.2, 9.3 |
| Already in the page cache | 1.8, 1.7 | 7.7, 7.0 |

The hint needs no thread, buffer or state, so it was chosen, for every derived file. The last row bounds
what removing the reads could still gain.

## Less work in the executor

The profile of a drain: account lookups 21%, SHA-256 16%, allocation 11%, decoding 10%, the id index 7%
and encoding events 6%.

| Change | Alone, ns | In a drain |
|---|---|---|
| [SHA-256 in 16 lanes](merkle-hashing.md#sixteen-messages-at-once) | Leaf and node: 170 to 78 | None: those machines lack AVX-512 |
| Instantiating serde's code in one crate, as one codegen unit | No gain; dropped | |
| Parcels and credit events without serde | Credit: 269 to 213. Release: 146 to 99 | 437 to 362 ns per delivery |
| Prefetch instructions instead of loads, for slots and rows | Credit: 213 to 183. Release: 99 to 78, in one pair of runs; a second pair was within the noise | Not separated |
| The same for the changed rows at a seal, which were 7% | Not measured | Not separated |
| Decoding and hashing on another thread of the leader | Credit: 268 to 149 | Not measured |

Together, without the last row, a delivery went from 560-780 ns to 320-440 ns of an executor's elapsed
time, and the highest rate from 1.45 to 2.26 million/s. Huge pages were a wrong guess: mimalloc already
requests them, and they were half of a replica's memory.

The preparation predicts that every hold is credited, and builds the block's tree while the block
commits. Execution hashes only the refusals, the other events and the nodes above them. It never waits
for a prediction, and a wrong one only costs the hashing. Followers do not prepare: no local request
waits for them, and the total CPU time rises.

| Fixed rate, 1,000/s | Local p99 before, ms | After, ms |
|---|---|---|
| No replay | 5.0-5.1 | 4.3-5.0 |
| 600 | 8.1-10.1 | 6.5 |
| 800 | 10.0-15.6 | 8.5 |
| 1,000 | | 8.8 |
| 1,200 to 1,400 | 24.6 | 10.9; 31.3 |

## Writing less

At 900,000/s and with 18 million accounts, the replicas write 321 MB/s of log, 112 MB/s of id index and
15 MB/s of results, and read 296 MB/s of outbox. The zeros were written during the outage.

| Id index | Written, MB/s | Log sync p50, p99, ms | Local p50, ms | Leader's own p99, ms |
|---|---|---|---|---|
| **Flushed during the replay** | 454, 465 | 1.1, 2.9; 1.0, 2.5 | 4.6, 4.6 | 6.5, 5.8 |
| Kept in memtables | 341, 340 | 0.9, 2.9; 0.8, 2.4 | 4.2, 4.1 | 7.1, 5.9 |
| The window in which those are flushed | 820 | 2.2, 4.3 | 6.9 | 9.4 |

A quarter of the bytes buys a tenth of the median and nothing at p99, for up to 128 MiB and the same
writes later. The commit "Postpone the id index's flushes during a replay" has it, and the next one
reverts it. Not indexing credits at all, the upper bound, gave 7.1-8.0 against 8.1-10.1 ms at 600,000/s.

## Releases summed during the outage

Not built. A refund needs its whole transfer, and at 1% refunds, 92% of full parcels have one, so nearly
every parcel is read and decoded anyway. Avoiding that needs the refunded transfers in the log, a new
format. The gain is bounded by the cached row above and by a release's 80 ns.

## Page faults

On these virtual machines, the first touch of a huge page took about 8 ms, and the allocator returned
freed pages every 4 s. It now keeps them for 10 minutes while 4 GiB are available. The replicas' sampled
time in such faults, one run each on a busy machine: 103 against 9 ms in the 18 s after a set-up, and 155
against 53 ms in a drain and the next 20 s. Peak memory rose by 7% and 2%. The effect on latency was not
measured by itself.

## The profile of real replicas

After [the redesign](batch-drain.md), an unpaced reference drain reached only 2.0 million holds and outcomes/s per region, because the 16 cores of the bulk threads
were saturated. A follower's executor took 736 ns per transfer, where the benchmarks of its parts add up to 400.

`perf record -g` sampled 2 x 3 replicas of a release build with frame pointers: 4 million accounts, 3 million holds each way, the reference's live load,
and a fixed rate of 2 million/s. The Xeon had a load average of 40 to 90. Each column is one run, and the third had 1 million accounts. Rows that a
step did not change show the noise; a run at a load of over 100 was 37% slower throughout.

| ns per transfer | Before | With steps 1 to 5 | With steps 1 to 7 |
|---|---|---|---|
| Decoding | 72 | 72 | 50 |
| Credits; releases | 75; 58 | 75; 68 | 65; 49 |
| The events' leaves and tree | 269 | 53 | 58 |
| Signing points | 33 | 31 | 22 |
| Listing the ids; inserting them | 56; 23 | 26; 24 | 21; 25 |
| Listing the resolutions; freeing blocks | 16; 14 | Under 4; 9 | Under 4; 9 |
| **A follower's executor,** with the live load | **689** | **440** | **377** |
| The leader's `history`; `packer`; `gateway` | 293; 148; 391 | 35; 431; 388 | Under 3; 320; 299 |

| Step | Gain by itself, ns |
|---|---|
| 1. Shared leaves | 216 on every replica. The leader's packers pay about 230 |
| 2. No [preparation](#less-work-in-the-executor) on the leader. Three quarters of its hashing came too late, and was done again | About 230 on the leader |
| 3. The ids and the resolutions visit a batch, not an event per credit | About 43 on every replica |
| 4. The block cache keeps neither decoded holds nor trees | 5, and 10 in page faults |
| 5. The gateway verifies eight batches with one proof | About 45 on the leader |
| 6. Columns on the stack, constant widths, and repeats without a branch | In `measure_packing`, three alternating runs: decoding 23 + 9 to 19 + 6, and packing 83 to 39. One run of the new code was a third slower throughout |
| 7. A table by currency instead of a B-tree | 18 in the gateway, and about 10 in a plan's check |
| No digest for reads of a block whose tree is cheaper | About 25, calculated from its bytes |

**Nothing was hidden in the kernel, in copies or in copy-on-write pages.** The benchmarks omitted the id index and the freeing of blocks, and ran with warm caches.
A real executor runs for a millisecond at a time, so it starts each block with cold ones: inserting an id takes 23 ns instead of 6 to 13, and decoding twice as long.
The node and the log were wrong suspects. Most of their 700 ns was the live load's rounds, divided by a long drain; without those they take about 45 ns. The test bed's relay takes 50 ns per transfer, once.

On an EPYC with 3 x 7 replicas, 3 million accounts and steal time, steps 1 to 5 lowered the executor to 491 ns, and the unpaced drain to 8.0 s. The earlier build had taken 9.3
and 9.6 s on another such machine, with 8 million accounts. The links then [limited it](wan-transport.md#a-stall-is-no-measurement). Each is one run.

### What remains

The aim was 350 ns for a follower. Without the live load, it takes about 430: 330 in the executor, 55 for the id index's compaction, and 45 in the node and the log. A quarter is cache misses.
A loop of random prefetches takes 15 ns per line on the Xeon, even on huge pages, which a replica's heap has. A transfer touches about three cold lines for its accounts, and one at its signing point.

| Option | Result |
|---|---|
| Loading 128 bucket heads of the memtable ahead of their inserts | No gain: 70% of the time moved into those loads |
| **An eighth of the buckets for a memtable in a drain** | An insert takes 12 to 13 ns instead of 19 to 20, in three runs of a benchmark that evicts the caches between blocks. Not measured in a replica |
| Prefetching the slots and the row of later payees inside the loop that credits (c9812039, not on main) | Slower. In `measure_delivery`, three runs: a credit 68 to 74 ns instead of 43 to 44, and a release 77 to 105 instead of 67 to 70 |
| The same in groups of 16 (de634944, not on main) | Slower: 53 to 58, and 74 to 77 |
| Two interleaved SHA-NI streams | Not built. At most 15 ns, and 130 on the leader, for unsafe code |
| An events' tree of runs, without a node per credit | Not built. About 15 ns |

### A snapshot in mid-drain

The profiles had flushes, the comparison of plans and a snapshot inside the drain. A burst postpones a snapshot for 4 million units of work plus the account count. The reference's 13 million
deliveries stay below that with 18 million accounts, but not with the 3 or 8 million of the shorter experiments, where every replica then read its outbox after all. A prepared delivery now
executes in about 170 ns, against 660 in release 0.3, so it counts a third towards that limit. A restart in mid-drain was not timed.

### The fixed time

A trace of each stage on a link of 250 ms and 0.5% loss, in seconds from the heal: the session opens at 0.5 to 0.8, the first holds leave at 0.9 to 1.1, after a status and a
head, and the first are credited at 1.4 to 1.6, because a range usually waits for one retransmission. The last release follows the last credit by 0.2 to 0.5 s. So about
1.8 s are fixed, and 10 s need 1.6 million holds and outcomes/s. The first send window of 786,000 holds is resolved about 1 s after it was sent, so it limits a link only above that rate per second.

## The backlog in the leader's memory

With release plans only the leaders read their outbox, at 75 MB/s together. In an experiment on an idle machine, the median sync of a drain took 2.0 to 2.8 ms in
three runs with an evicted outbox, and 1.5 ms in one with a cached one. An outage has hours to spare, so the leader now loads and verifies the oldest 256 MiB of the
backlogs while their links are silent, at the rate of background work. It mostly follows the end of the file, which is still in the page cache.

In one run of 2 x 3 replicas with 2 million holds each way, no replica read more than 8 MB in the drain; the outbox has 62 MB. The gateway also skips two reads and hashes of
each batch, which were 120 ns per transfer in the profile above. The gain in latency was not measured by itself.

| Option | Why not |
|---|---|
| The executor keeps each batch that it appends | Every replica would spend the memory, or a new leader would need a second mechanism |
| Locking the file's pages | It needs a raised `RLIMIT_MEMLOCK`, and saves no hashing |
| Keeping the release plans instead | The outcomes' boundaries and refusals are not known yet, and the sender needs the bytes anyway |

A leader that is elected shortly before the heal, and the part of a backlog beyond the limit, still read the device. The leader's comparison of its plans afterwards now does too.

## Definitions of the report's resource figures

### Resource usage

`leader` and `follower` in each phase come from `/proc`, through every replica's `/metrics`, and so need Linux. Figures per
transfer divide all of a process's work, reads included, by the transfers that the region acknowledged
plus its earlier holds that became final. The counts of read and write calls are `syscr` and `syscw`,
which omit socket calls, waits and syncs. For all system calls, use `perf stat -e raw_syscalls:sys_enter`.

### Cost of a drain

```sh
target/debug/zledger bench scenarios/drain-cost.toml [--server-binary OTHER_ZLEDGER]
```

For a local cluster on Linux, the summary and `drains` have what one credit plus one release costs a leader and a
follower: CPU time by thread, bytes read from and written to the device, and bytes sent to peers and to other regions.
Bytes hardly depend on other programs on the machine. CPU time rises with their load, so run both builds at the same time.

| Field | Interval | Subtracts the rates of |
|---|---|---|
| `gross_cost` | From the heal to the end of the drain | Nothing. Use it without a live load |
| `cost` | The same | The last `run` step of the outage. That includes the scrub and attempts to reconnect, which stop in a drain |
| `deferred_cost` | The `run` steps directly after the drain | The `baseline`, or else the outage. It is complete if `deferred_work.background_work_seconds` is not `null` |

`peer_sent_bytes` is what the thread `node` passes to write calls. Replicas that restart or change their role are omitted.

### Where the time goes

```sh
checks/drain-profile/run target/release/zledger scenarios/small.toml --seed 7
```

This runs a scenario, and prints when half, 90% and all of the replicas had credited and released its backlog, and how long
their threads were on a CPU, waited for one, or waited for the disk. The scenario needs one `heal`, one `drain` with the label `drain`,
and every replica running from the heal until 2 s after the drain. The profiler samples 25 times a second, and so adds some load.
