# Bug 67: local p99 in a drain exceeded twice its normal value

**Found by** runs of `scenarios/reference.toml` on release 0.2.0: 3.1 and 3.2 times normal on one machine.

**Causes.**

1. The pacer settled where several percent of local requests were slow, by any amount, so its set point could
   not hold a p99. It started at five times its floor, and learned the latency at the floor as normal.
2. The kernel read a cold outbox ahead by 8 MiB, on seven replicas at once, and the logs' syncs waited for that.
   The [unreleased work](../unreleased-work.md) had isolated this.

**Fix.** The pacer starts at its floor, and has a budget of slow requests: 0.5% of all, of which at most ten are
saved up. It increases only while the budget is not negative. A window of the last 2,000 requests was rejected by
reasoning: if every request is slow above some rate, each probe costs a whole period, and a window forgets that
within a second. A budget remembers it until the share holds for the whole drain.

Nothing is learned during a backlog, so a leader that is elected during one stays at the floor, unless it has no
requests. The first version let it learn there, and an independent review's model then reached 2.4 times normal.
A host on which even the floor doubles the p99 still misses the ratio. A slice after idle time is at most 10 ms of the rate. Derived files are read ahead by
256 KiB, and mirrors defer to a replay for 300 s instead of 60.

**Tests.** `replay_keeps_the_p99_below_twice_normal`, `latencies_of_a_long_replay_are_not_learned_as_normal`,
`first_slice_after_an_idle_time_is_small` and `sequential_read_of_evicted_records_loads_a_bounded_range_ahead`
failed without the fix. Two tests required that a replay stays fast although 4% or 5% of the requests are slow.
That is the bug, so they are gone.

**Runs.**

| Commit, seed | Drain, s | Ratio in the drain | Valid |
|---|---|---|---|
| f5592ed, 2701 | 255.8 | 0.94, 0.92, 0.92 | No: the host withheld 7% to 16% of the CPU time, and builds ran during the rejoin phase |
| d9beec2, 2801 | 256.5 | 1.29, 0.87, 1.17 | No: the machine was idle, but its host withheld 31% to 54% |
| b95b954, 2802 | 52.0 | 0.51, 0.50, 0.50 | No: the machine was idle, but its host withheld 18% to 43%. The slow baseline let the pacers rise |
| 29d2b9a, 2901 | 256.1 | 4.84, 4.91, 5.13 | No: the machine was idle, but its host withheld 16% to 31% |

None had a violation. The last run misses the ratio with the pacers at their floor. Its p99 rose to about 100 ms at the heal, and
fell to about 20 ms after 120 s at the same rate. It also reached 4.38 times normal during the rejoin. That may be the host or
the ledger; it was not traced. So the fix is confirmed only by the pacer's own tests.
 One run takes 14 minutes, of which the first 10.5 need an idle machine.

`flapping.toml` passed on 0f25c36 with seed 2902, at ratios up to 1.66. Its host withheld 12% to 30%.

**Cost.** The drain took 33 to 36 s in 0.2.0, and 39 to 41 s with one machine per replica, where the ratio was 1.5.
It now misses the scenario's limits of 30 s, and of 35 s until a checkpoint covers it.
