# Bug 340: a rebooted region booked transfers at a slow region's time

**Found by** a model tester of connectors. It is the open rest of bug 214.

**How it showed.** A region with correct clocks rebooted after midnight, and reached only a region that was 10 minutes behind. A transfer
was booked before it was sent, on the previous day's statement.

**Cause.** Without a reference, blocks got the earlier of the two times. That keeps ledger time out of the future, but is a guess.

**Fix.** While that earlier time is a minority's and a region is cut off, the leader books no money: requests get 503, and deliveries wait. Commands continue.
Another region's sample, or a correction of either side, ends the wait. The first version also waited after every region had answered
with a time of its own, or
was silent because its own time was paused, which no link could end: simulator seeds 44500072 and 44501123.

**Tests.** `region_behind_by_less_than_the_downtime_moves_no_booking_time`, which was an expected failure,
`third_region_ends_a_dispute_for_either_side` and `disputed_time_books_no_money_and_delays_no_command`.

**Cost.** A reboot of a whole region, an unreachable region and one region's wrong clocks together stop settlement in the first.

**Open** for a region with one peer. It sees the same as after a shorter downtime with its own clocks ahead, and no third region can
decide. Waiting would stop it until a clock is corrected, and `restart_that_the_other_region_contradicts_decides_no_scheduled_payment`
requires that it settles. Expected failure: `only_peer_behind_by_less_than_the_downtime_moves_no_booking_time`.
