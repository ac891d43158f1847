# Thread placement

## Problem

During a replay at about 650,000 holds and outcomes per second, 23 of 32 cores were busy, and the p99
inside the leader was 18 to 28 ms instead of 5. `schedstat` showed that the log, node and executor
threads waited in run queues for as long as they ran, although nine cores were idle. A woken thread was
often queued behind an executor, which runs for a millisecond at a time.

## Options

Each variant was applied to the running processes for 1.5 s of one long drain, on an idle 32-core
machine with 3 x 7 replicas. One window has about 13,000 requests, and one stall can decide its p99.
The latency is from a request's arrival in the service to its answer.

| Variant | Rate, 1,000/s | p50, ms | p90, ms | p99, ms |
|---|---|---|---|---|
| No replay | 10 | 2.6 | 4.1 | 5.7 |
| Nothing changed | 633 | 6.0 | 9.7 | 28.1 |
| `SCHED_IDLE` for bulk threads and followers' executors | 640 | 5.7 | 11.2 | 18.8 |
| A core of its own for each leader's executor | 647 | 5.5 | 8.5 | 12.7 |
| **Bulk threads on 16 cores** | 744 | 5.0 | 7.1 | 10.5 |
| The same, and all other threads on the other 16 | 775 | 4.7 | 6.6 | 9.6 |
| Bulk threads on 20 cores with 20 ms slices, the others on 12 | 685 | 5.7 | 9.4 | 16.1 |

A second run, with the split rounds of [replay-pacing.md](replay-pacing.md), gave 810,000 to 832,000/s
at a p99 of 11.7 to 12.5 ms with the bulk threads on 16 cores, 737,000/s at 15.9 ms without, and
904,000/s at 10.8 ms with both halves exclusive.

The first guess was that longer scheduler slices for bulk threads would let the others preempt them.
One 8-core machine showed a large gain, but that was the noise between machines: on 32 cores, 20 ms
slices gave 14.6 ms in one run and 16.4 ms in another.

## Choice

Bulk threads use the upper half of the cores. The node, the log and the leader's executor use the lower
half, and the HTTP threads all cores, because batches need them. With the bulk threads alone restricted,
the wait for the leader's executor had a p99 of 5.0 ms in a reference drain at 860,000/s. With both halves
it had 1.6 and 0.8 ms, at 700,000 and 650,000/s. A core for each leader needs the replicas of one host to
agree on it.

The halves now apply only with `shared_host`: [replay-pacing.md](replay-pacing.md#tuning-for-a-shared-host).

## Limit

Above 800,000/s the bulk half is saturated: the followers' executors take 8 cores, index flushes 1.6,
zero-filling 1.4, and gateways, mirrors and QUIC 2.

## HTTP threads and the load

The HTTP threads and the benchmark's load threads ran on all cores, and so still queued behind bulk threads. In an outage, the slowest 2% of the requests spent 3.8 ms in those
threads, against 1.1 ms once they kept to the foreground. With them, half of the cores were too few in a drain, so the foreground now has five eighths.
[drain-latency.md](drain-latency.md#each-change-by-itself) has the figures of each layout. The same change lowered the baseline's p99 by 5 to 14%.

The load keeps to the foreground, and the test bed's relay to the bulk cores, because real clients and a real WAN use none of the replicas' cores.
The effect on the throughput of one region, whose HTTP threads now have 20 of 32 cores, was not measured.

## Batched throughput

On an idle machine, `throughput.toml` gave 568,000 a second at 011881d8, against 645,000 for release 0.3, with a p50 of 32 ms, a p99 of 259 ms and 5.4 cores of the leader. **The cause was not found.**

On a busy machine with the data in memory, 1 x 3 replicas and 2 million accounts, a leader took 5.24 us per transfer, and 5.04 in 0.3: one run each. So CPU time has hardly changed, and no run had a
commit gap over 40 ms, not even with 18 million accounts. That points to the disk. The first suspect is the maintenance thread: it also syncs the derived files, and execution stops while the id index waits for its flushes.
A third of the HTTP threads' time is cache misses in the index's filters and memtables, because paced merges leave many runs. That is only about 2 ms of a request's latency.
