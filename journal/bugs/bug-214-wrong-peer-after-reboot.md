# Bug 214: one wrong region moved the booking times of a region that had rebooted

**Found by** an independent test of restarts with correct clocks.

**How it showed.** A region rebooted and reached only a region whose clocks were 600 s behind. Its ledger time
stood still, and transfers were booked before they were sent, until another link returned.

**Cause.** A reboot loses the reference, so the other region's time counted as much as the region's own, and
blocks get the earlier bound.

**Fix.** The record keeps the last time that two regions had. A sample that is behind it does not contradict
clocks that have passed it.

**Test.** `region_behind_a_witnessed_time_contradicts_no_clocks_after_a_reboot`, which fails without that rule.

**Still open** if the other region is behind by less than the downtime. The region then sees exactly what it
sees after a shorter downtime with its own clocks ahead, so either booking time can be wrong, and waiting would
stop all settlement. Deadlines in between wait. Expected failure:
`region_behind_by_less_than_the_downtime_moves_no_booking_time`.
