# The leader's CPU time and system calls

## Problem

At the reference load (3,000 transfers/s, 15% cross-region, 600 reads/s), the leader of 0.1.0 needed 1.66 cores and
44,600 system calls/s, 15 per transfer. Required are 1 core and 8, and the goal is 0.5 and 4.

## Method, and its limit

`reference.toml` with 60,000 accounts, no outage, 7 replicas per region, in the dev profile. Calls were counted by
thread with `perf record -e raw_syscalls:sys_enter` on the leaders for 3 s, which slows them less than `strace`.

The machine had a load average of 59 to 245 on 32 cores. **The guess that counts do not depend on a quiet machine was
wrong.** Batching is self-clocked, and a thread that waits for a core finds more work when it gets one. The unchanged
binary made between 7,300 and 53,900 calls/s, with 44 to 584 rounds/s. So only calls that vanish, ratios inside one
run, and runs with similar round rates say what a change gains.

## First round: result

Three regions, the old and the new binary alternately, mean of the three leaders. The load of the machine fell from
run to run, which favors the new binary's latency and the old one's counts.

| Binary | Rounds/s | Calls per transfer | Cores | Local p50, ms | Local p99, ms | Finality p99, ms |
|---|---|---|---|---|---|---|
| Old | 95 | 4.2 | 0.52 | 390-770 | 2,200-2,800 | 2,100-3,600 |
| New | 216 | 4.6 | 0.60 | 97-203 | 570-1,390 | 970-1,890 |
| Old | 470 | 14.9 | 1.41 | 7.0-7.5 | 39-41 | 368-548 |
| New | 542 | 10.3 | 1.26 | 9.6-10.3 | 79-85 | 357-469 |
| Old | 325 | 11.1 | 1.42 | 11.7-12.5 | 49-57 | 319-390 |
| New | 722 | 14.2 | 1.79 | 2.9 | 7.3-7.7 | 241-304 |
| Old | 584 | 18.0 | 1.68 | 5.1-5.2 | 28-39 | 289-420 |
| New | 668 | 13.9 | 1.80 | 3.3 | 24-29 | 341-349 |

At similar round rates, a leader makes 23 to 31% fewer calls. **Its CPU time did not measurably fall, and on a quiet
machine it misses both 8 calls and 1 core.** The calls that went were cheap ones. The cost is in the 14,000 to 15,000
wake-ups/s, and it grows with the idle cores: a leader that has less CPU batches more and needs less.

## First round: what each change gains

| Change | Counter | Before | After |
|---|---|---|---|
| Actors park at once, on tokio's queue, instead of crossbeam's `recv` | `sched_yield`/s | 530-3,040 | 22-54 |
| The node is a task, not the future of `block_on` | The node's `epoll_wait` per `recvfrom` | 1.0-1.4 | 0.59-0.78 |
| The scrub reads records and tree nodes in ranges | Its `pread64`/s during a pass | up to 5,160 | up to 240 |
| `TreeFile` caches 4 nodes of each level | The gateway's `pread64`/s, 3 regions | 750-955 | 51-70 |
| Heartbeats share the writes of appends and acknowledgements | The node's `writev` + `recvfrom` per second, one pair of simultaneous runs | 2,260 | 1,990 |

- **Parking** turns some yields into `futex` calls, because a yield on a saturated host often returned with the next
  input. In one pair of runs, 2,000 yields/s went and 1,260 `futex` calls came, at 1.7 times the rounds.
- **The main future.** When a connection's task wakes the future of `block_on`, tokio 1.55 calls `epoll_wait` with a zero
  timeout before it polls that future (`park_yield`). The trace showed it after every read of a peer's message.
- **The `pread64` calls** had three sources: the scrub (five for each block, on every replica, and continuously once a
  pass takes longer than its pause), the gateway's proofs, and the status of a cross-region transfer, which searched
  its channel's resolutions from the first item. That search now starts with the newest items, which are in the write
  buffer. Its gain was not isolated, and the `network` threads still made 18 to 780 reads/s.
- **Heartbeats.** A `round` field in `Append` and `AppendAccepted` would need new message variants, and a second path
  for 0.1.0. Holding the existing messages for the next write saves the same calls and changes no rule. It costs a
  read up to 2 ms on the leader and 2 ms on the follower, and nothing while no entry is in flight. That pair had only
  100 rounds/s. In the last two runs above, where only this change affects them, the node's `writev` + `recvfrom` fell
  from 9,100 to 6,200 per second. The latency of reads was not measured.

## First round: tried and not kept

| Attempt | Result |
|---|---|
| A seal every 50 ms instead of 15 (2 regions, simultaneous runs, 340 rounds/s) | 21,300 to 19,900 calls/s, and 0.79 to 0.75 cores. Finality was too noisy to compare, but two seals add up to 70 ms, and its p99 is at the goal of 320 ms already |
| An HTTP/2 connection lets its runnable streams finish before it writes ("Let a connection's runnable streams finish before it writes", reverted by the next commit) | 3,155 to 2,987-3,134 `writev`/s. h2 0.4 flushes after every DATA frame of 256 bytes or more (`CHAIN_THRESHOLD`), so each receipt is a write whatever the order. It would also need a stream that defers h2's flushes |
| One HTTP worker thread | Inconclusive: one run, with a p50 of 300 ms, on a machine whose load varied |

## Second round: wake-ups

A wake-up of an idle virtual core costs far more than the call that causes it, so this round counted them too
(voluntary context switches). The load was the reference load in one region of 7 replicas, with 60,000 accounts and 8
HTTP workers, and only its incoming transfers in the other two. One incremental release build had a switch for each
change. CPU time is from `schedstat` over 5 s, and calls from `perf` over the next 2 s.

The machine again had a load average of 22 to 180, and about half of the runs were useless. The table has those with
at least 500 rounds/s, in which the HTTP connections stayed where the variant puts them. **Their local p99, 5 to 98 ms,
is the machine's, and compares nothing.**

| Variant, cumulative | Rounds/s | Cores | Wake-ups/s | Calls per transfer | Local p50, ms |
|---|---|---|---|---|---|
| Before | 927; 941; 540 | 1.52; 1.39; 1.48 | 15,800; 15,200; 11,500 | 16.4; 17.0; 12.6 | 2.6; 2.6; 4.5 |
| Deferred inputs | 946; 628; 547 | 1.61; 1.64; 1.39 | 16,200; 14,500; 11,800 | 15.5; 12.1; 11.2 | 2.3; 3.1; 4.0 |
| One HTTP worker, as a fixed count | 902; 704 | 1.24; 0.93 | 11,500; 9,300 | 12.7; 10.8 | 2.4; 3.6 |
| One WAN thread | 673; 658; 550 | 1.02; 1.10; 1.10 | 9,200; 7,700; 7,300 | 9.8; 9.4; 9.6 | 3.9; 5.0; 4.4 |
| A seal every 25 ms | 967; 781; 562 | 1.15; 1.01; 1.07 | 8,700; 9,200; 6,900 | 11.7; 10.5; 9.4 | 2.8; 3.0; 4.3 |

At about 950 rounds/s, that is a quarter less CPU time, 44% fewer wake-ups and 30% fewer calls. **It still misses 1 core
narrowly, and 8 calls clearly.** Each change by itself, in the threads that it affects:

| Change | Counter | Before | After |
|---|---|---|---|
| Deferred inputs | The node's wake-ups/s; its `epoll_wait`/s; other threads' `write`/s that wake it | 3,640; 5,410; 2,280 | 2,170; 3,180; 230 |
| One HTTP worker | The HTTP threads' cores; wake-ups/s; calls/s | 0.78; 6,570; 18,300 | 0.37; 1,950; 10,300 |
| One WAN thread | Its cores; wake-ups/s; calls/s | 0.20; 2,060; 7,100 | 0.15; 950; 4,500 |
| A seal every 25 ms | Cores of `gateway` and `wan`; their calls/s | 0.27; 5,600 | 0.15 to 0.19; 3,900 to 4,400 |

On an idle 32-core machine, with the first three changes and the 15 ms seal, a leader had 1.17 to 1.19 cores in
three regions, against 1.52 in the earlier reference runs. In one region it had 1.23 cores, at a local p50 of 1.7 ms and
a p99 of 2.9 ms. Each is one run, and their calls were not counted.

- **Deferred inputs.** While a round waits for its followers, requests, reads, the leader's own sync and `Executed` stay
  queued until the next acknowledgement. The guess that this would save CPU time was wrong: the node used 0.34 cores
  with and without, and the HTTP workers, which no longer paused to wake it, woke each other more. It is kept for its
  2 calls per transfer. `Submit` and `Executed` carry timestamps, so the pacer sees the same latency. The simulator's
  driver does not defer. It also does not encode messages, so a follower's timestamp reached the leader there, and
  overflowed a subtraction: the first commit had not been simulated.
- **One HTTP worker.** A runtime for each thread, with fixed connections, had raised p99 at 60,000 requests/s from 5.7
  to 21 ms ([single-region-targets.md](single-region-targets.md)), and would wake a thread for each request and each
  reply. So a *light* runtime with one worker takes all connections with small messages, and they move to the unchanged
  pool, with their sockets, when it is overloaded. At 30,000 requests/s the leader used 3.45 cores without it and 3.51
  with it, in one pair of simultaneous runs. Parking the pool's surplus workers in blocking tasks was rejected unbuilt:
  tasks that such a worker has deferred would wait for it.
- **The rule for moving** took three attempts. Tokio's busy time includes waiting for a core, so on a busy host the pool
  never looked quiet, and the light runtime was never used again. It is also reported late, 49 ms in a 14 ms sample, so
  every stall looked like an overload. And a limit of one core for the pool is what the reference load itself needs
  there. The rule now uses the threads' CPU time, with busy time only for a worker that is saturated for a second. On a
  saturated host, connections still move back and forth, at four calls each.
- **The light thread's class.** In reference runs on one 32-core machine, the client's baseline p99 exceeded the
  service's by 1.0 to 1.5 ms in four runs before the light runtime, and by 0.9 to 9.6 ms in five after it, which also
  had six times the accounts. No other worker takes over while that thread waits behind a bulk thread, so it is now in
  the foreground class. Neither the cause nor the fix was measured. `on_light_thread_start: None` turns the runtime off.
- **One WAN thread** for two links. A drain of 1.5 million transfers per region took 8.7 s with one and 8.8 s with two,
  one run each, and the thread used under 0.9 s of CPU time.
- **The seal.** In a pair of simultaneous runs, finality p50 rose from 280 to 287 ms and p99 from 315 to 344. Two seals
  add at most 20 ms. Its goal of 320 ms is therefore met narrowly at best; the required CPU figure had priority.

## Second round: tried and not kept

Each experiment is a commit that the next one reverts. Each ran once.

| Attempt | Result |
|---|---|
| "Start rounds at least 1.5 ms apart" | 502 rounds/s, because tokio's timer rounds up. 1.11 cores and 9.8 calls, with a p50 of 3.2 ms instead of 2.5 to 2.8. It slows the baseline, and still misses 8 calls |
| "Spread clients over all replicas" | At 527 rounds/s the leader had 0.80 cores and 7.1 calls, but each follower 0.41 instead of 0.21: 3.3 cores for the region instead of 2.3, and one more hop. It meets the leader's figures only by moving the work |

Not built, with the share that each could save:

| Idea | Measured cost |
|---|---|
| One TCP connection for each pair | The node's pure acknowledgements (`tcp_cleanup_rbuf`) are 2% of the leader's samples, and no call |
| Stale `Commit` messages; merging `Fanout` into `Outbox` | No call: a held message shares the write of the one that supersedes it |
| The marker write | 0.2% of the samples, and 0.3 calls per transfer. A shared mapping would remove it, but needs `unsafe` and an atomic update |
| The `RegionView` of each block | It clones a few rows and pointers. The whole executor takes 0.07 cores |
| Idle polls | `mirror` takes 0.01 cores in all, and its paced steps rely on the 10 ms |
| A request's user-space time | Of the light thread: kernel 30%, `h2` 13%, allocator 8%, `tokio` 6%, `axum` 5%, the signature (one for each block) 3%, JSON 2%. No function of ours reaches 2% |
| All system calls in the report of `bench` | Linux counts them only through tracepoints, which need privileges, or `ptrace`, which slows the replica |

## What is left

The 35,000 calls/s of the run with 967 rounds/s:

| Source | Calls/s | What would remove them |
|---|---|---|
| A read, a write and an `epoll_wait` for each request | 10,400 | Only `io_uring`. Without it, 3.5 calls per transfer are the floor |
| About 17 for each round: 3 writes, 3 reads and 3 `epoll_wait` for the quorum, the marker, and the hand-overs to the log and the executor with their own calls | about 16,500 | Fewer rounds, which costs latency; `io_uring`; or executing small blocks on the node's thread (2 of the 17), where a slow file write would delay heartbeats |
| Reads, spare followers and seals between replicas | about 3,500 | |
| `wan` and `gateway` | 4,400 | Fewer seals |

So 8 calls need fewer than about 350 rounds/s, and 4 need batched submission of system calls. A faster disk or network
makes more rounds, and so a worse figure for a better latency.

## The sizing guide

The deployment guide's table takes its cores from the runs above, and its disk from 100 bytes per transfer. The host sizes are recommendations with about four times the leader's
cores, and room for the page cache; 30,000 a second was never run on separate hosts. The links were measured for 18 s at the relay of 3 x 1 replicas with 2 million accounts each and the
reference's skew: 2.7 Mbit/s at 3,000 transfers a second, and 6.3 at 30,000 in batches of 30. Uniform accounts would send more to the mirrors, which was not measured.

No default needed a change. At 30,000 a second the busiest of the reference's 14 banks is estimated at 9,600, and `bench` raises only `peak_writes_per_second`, to open its accounts faster.
A link buffers 2,250 holds a second, and 14 banks may use 14/15 of the outbox's 100 million.
