# Bug 67: local p99 in a drain exceeds twice its normal value (open)

**Found by** runs of `scenarios/reference.toml` on release 0.2.0: 3.1 and 3.2 times normal on one machine.

**Cause, by the code.** The pacer settles where several percent of local requests are slow, by any amount,
so its set point cannot hold a p99. `replay_keeps_the_p99_below_twice_normal` shows that deterministically,
and is expected to fail.

**Not attempted yet.** A fix needs the reference scenario on an idle machine, and the losses and wrong
answers came first. They also changed what is to be measured: every replica now holds the mirrors.

**Plan.**

1. Measure once at the pacer's floor. If that misses, the set point is not the only cause.
2. Start at the floor, and increase only while under 0.5% of the last 2,000 requests are slow. Cap a slice
   near 512 deliveries, and learn no latency during a backlog.
3. Raise the mirrors' `MAX_DEFERRAL_MS` to the longer drain.

The [unreleased work](unreleased-work.md) has no pacer fix that stands alone. It did isolate one other cause:
the kernel's read-ahead of a cold outbox delays the log's syncs.
