# Bug 340: a rebooted region booked transfers at a slow region's time

**Found by** a model tester of connectors. It is the open rest of bug 214.

**How it showed.** A region with correct clocks rebooted after midnight, and reached only a region that was 10 minutes behind. A transfer
was booked before it was sent, on the previous day's statement.

**Cause.** Without a reference, blocks got the earlier of the two times. That keeps ledger time out of the future, but is a guess.

**Attempt, undone.** Commits 9663199d, 1411492b and 6392de6a made the leader book no money while that earlier time was a minority's and a region was cut off. The
script then passed. But a reboot, a failed link and another region's wrong clocks stopped all local settlement for as long as the outage lasted, which is what the ledger
exists to prevent. The simulator's liveness check failed for it on seeds 270 and 41003273, after two narrower conditions. A booking time that is early by a peer's error
is the smaller harm, so the wait was removed.

**Open.** The region sees the same as after a shorter downtime with its own clocks ahead, so it can only wait, or guess. Guessing its own clocks can put ledger time into
the future, which takes an operator's reset. Expected failure: `region_behind_by_less_than_the_downtime_moves_no_booking_time`.

**Left to try.** In the script, the slow region's own monotonic clocks contradict its time. If its sample said so, the rebooted region could ignore it. That
needs a new message, and does not help if both regions have rebooted.
