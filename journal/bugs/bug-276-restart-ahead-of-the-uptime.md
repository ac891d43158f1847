# Bug 276: a cut-off region accepted clocks that its uptimes contradicted

**Found by** a review of the known issues.

**Symptom.** All replicas of a cut-off region restarted without a reboot, with their clocks newly ahead. After 10 s it accepted them, and rejected
valid deadlines.

**Cause.** The uptime's prediction counted only as a lower bound, because the record did not show whether the machine had rebooted.

**Fix.** The record has 32 bits of the boot id. If the leader has the same boot and its rejoin marker, and a majority predicts the same time, later
clocks are contradicted, like a step while the replicas run. The uptime now counts a suspension.

**Tests.** `clocks_ahead_of_the_time_that_the_uptimes_predict_decide_no_deadline` fails without the fix.
`reboot_after_which_the_uptimes_pass_the_recorded_ones_delays_no_deadline` checks the opposite error.
`isolated_wrong_majority_does_not_spread_and_is_reset` now needs a reboot to get its time into the future.

**Cost.** If most virtual machines of a cut-off region are paused together while their replicas are stopped, that equals such a step. Deadlines then wait and
transfers are booked early, until a link returns or the `region-time` files are removed.

**Limit.** A reboot of the leader's machine still hides the step. A region with no other one is unchanged, because it accepts any clocks after 60 s.
