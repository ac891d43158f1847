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
gain. A checkpoint cannot omit a head that another region has recorded, and [one number covers all
origins](bug-068-refused-remote-reads.md). A complete fix would send the changes of an outage ahead of its heads,
which would delay settlement for the mirrors, and was not tried.
`region_that_returns_too_briefly_for_a_pull_does_not_stop_the_readable_checkpoint` is expected to fail.
