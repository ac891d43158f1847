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

## Result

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

## What each change gains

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

## Tried and not kept

| Attempt | Result |
|---|---|
| A seal every 50 ms instead of 15 (2 regions, simultaneous runs, 340 rounds/s) | 21,300 to 19,900 calls/s, and 0.79 to 0.75 cores. Finality was too noisy to compare, but two seals add up to 70 ms, and its p99 is at the goal of 320 ms already |
| An HTTP/2 connection lets its runnable streams finish before it writes ("Let a connection's runnable streams finish before it writes", reverted by the next commit) | 3,155 to 2,987-3,134 `writev`/s. h2 0.4 flushes after every DATA frame of 256 bytes or more (`CHAIN_THRESHOLD`), so each receipt is a write whatever the order. It would also need a stream that defers h2's flushes |
| One HTTP worker thread | Inconclusive: one run, with a p50 of 300 ms, on a machine whose load varied |

## What is left

The calls per second of the last run, 41,600 in all:

| Source | Calls/s | What would remove them |
|---|---|---|
| Reading requests and writing replies | 6,600 | Nothing at this rate. It is 2.2 per transfer |
| The HTTP workers' `futex`, `epoll_wait` and wake-ups of the node | 8,900 | A runtime for each thread that owns its connections, without work stealing. These threads take 0.8 of the 1.8 cores |
| The node, the log and the executor: about 28 for each round | about 19,000 | Fewer rounds. A minimum interval between them costs local latency |
| `wan` | 6,700 | Fewer seals, or a runtime with one thread |

Not built:

- **No `NodeInput::Executed` for small blocks.** It is at most one wake-up for each round, but the pacer measures local
  latency at that wake-up, so the executor would have to report its own timestamps.
- **The marker write** is one `pwrite64` for each round, 1.6% of the calls. It must precede the acknowledgement.
- **`RegionView`** for each block with a hold. The whole executor takes 5% of the leader, and `get_view` was not among
  the symbols above 0.2% of a profile.
- **Idle polls** (`mirror`: at most 100 calls/s), stale `Commit` messages and encoding an `Append` once (no call).
- **One TCP connection for each pair.**
