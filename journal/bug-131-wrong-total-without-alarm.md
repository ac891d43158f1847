# Bug 131: a wrong channel total stalled a third region's channels with no alarm

**Found by** a review of the documented limits of alarms, and reproduced on gateways with an edited head.

**How it showed.** A region overstated what it had credited from a second one, whose link to it was cut. The
third region recorded none of its heads any more, and no region had an alarm.

**Cause.** The third region sees two heads that contradict each other, and cannot tell which is wrong. Only the
second can, and it never got the head.

**Fix.** The third region sends it the head. It compares that with its own totals and raises `invalid_head`,
which `status` and `reconcile` report. Release 0.2 ignores the message.

**What stays.** The third region does not adopt that alarm, and its channels with the faulty one still stall.
Adopting it unproven would let any region stop an honest one. A proof needs cumulative totals in every parcel.

**Tests.** `alarms::wrong_total_that_only_a_third_region_receives_raises_an_alarm`.
`third_region_adopts_the_alarm_about_a_wrong_total` is expected to fail.
