# Bug 221: a flapping region froze the remote reads between the others

**Found by** a lead from a test of link faults.

**How it showed.** The links of `va` were down for 4 s and up for 2 s, in turn. `sg` and `fra` kept committing
checkpoints, and their remote reads of each other stayed at one of them for up to 38 s. The answers were exact.

**Cause.** Each period delivers a head of `va`, and reads advance only once the changes of the outage before it are
pulled. A probe showed the last pull to be lost as soon as the link was back. But the next one waited for a timer of
1 s, by which the link was often down again.

**Fix.** A pull that the origin has missed is repeated as soon as the probe's reply arrives.

**Test.** `outages::flapping_region_stops_the_readable_checkpoint_for_one_period_at_most` in the mirror's simulation.
Without the fix, reads stood still for five periods.

**Still open.** The fix only narrows the fault. A head needs about one round trip of a new session, and its changes
need two more. On real processes and a heavily loaded machine, the longest freeze in two runs was 17 and 78 s with
the links up for 2 s, and 7 and 45 s with 3 s. Before the fix, one run each had 38 and 22 s, so these runs show no
gain.

**A second attempt, not kept.** An overdue pull was repeated every 50 ms, in a new message that the origin answers
only once. That saves the probe's round trip. In the simulation, reads then advanced in each period with the links up
for 400 ms, missed a period with 250 ms, and still failed the test with 100 ms. On real processes and a heavily loaded
machine, with the links up for 0.8 to 1.2 s, reads froze for 14 s or more in 6 of 8 runs, both with and without it.
A prototype without the origin's filter had 2 of 12 against 7 of 12, and flooded narrow links. No gain was shown
that would justify a new message, and a head still needs less time than its changes.

**Why no pull can fix it.** A checkpoint cannot omit a head that another region has recorded. Once it has a head whose
changes are missing, the reads of that origin can be refused, or carry an older number than the others, or
[all origins wait](bug-068-refused-remote-reads.md). Only the last keeps every promise, because remote reads may be
stale. A complete fix must withhold a head until its changes have arrived. After a long outage that is a whole scan,
for which settlement and the detection of rollbacks would wait.
`region_that_returns_too_briefly_for_a_pull_does_not_stop_the_readable_checkpoint` is expected to fail.
