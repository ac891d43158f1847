# The leader's CPU time and system calls

## Problem

At the reference load (3,000 transfers/s, 15% cross-region, 600 reads/s), the leader of 0.1.0 needed 1.66 cores and
44,600 system calls/s, 15 per transfer. Required are 1 core and 8, and the goal is 0.5 and 4.

## Method, and its limit

`reference.toml` with 60,000 accounts, no outage, 7 replicas per region, in the dev profile. Calls were counted by
thread with `perf record -e raw_syscalls:sys_enter` on the leaders for 3 s, which slows them less than `strace`.

The machine had a load average of 125 to 245 on 32 cores, and local p50 was 45 ms or more with either binary.
**The guess that counts do not depend on a quiet machine was wrong.** Batching is self-clocked, and a thread that waits
for a core finds more work when it gets one. The unchanged binary made between 7,300 and 29,600 calls/s, with 44 to
260 rounds/s, where the quieter profile had 334. So only calls that vanish, and ratios inside one run, say what a change
gains. **No figure here shows that the required 8 calls or 1 core hold on a quiet machine, and no latency was compared.**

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
  read up to 2 ms on the leader and 2 ms on the follower, and nothing while no entry is in flight. The measured runs
  had only 100 rounds/s, so most heartbeats reached their deadline; the gain with 1 ms rounds is not measured.
