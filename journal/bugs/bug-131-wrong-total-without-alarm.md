# Bug 131: a wrong channel total stalled a third region's channels with no alarm

**Found by** a review of the documented limits of alarms, and reproduced on gateways with an edited head.

**How it showed.** A region overstated what it had credited from a second one, whose link to it was cut. The
third region recorded none of its heads any more, and no region had an alarm.

**Cause.** The third region sees two heads that contradict each other, and cannot tell which is wrong. Only the
second can, and it never got the head.

**Fix.** The third region sends it the head. It compares that with its own totals and raises `invalid_head`,
which `status` and `reconcile` report. Release 0.2 ignores the message.

The third region must not adopt that alarm on trust, or any region could stop an honest one. It needs no proof for
others, though. The accused region presents, over its own session, the head of the supplier on which its head depends.
An honest region has checked each parcel against that head or an earlier one, and records an alarm before it records a
later head with lower totals. So a head that contradicts its own dependency, and has not stopped the supplier, is
wrong. The third region then raises `invalid_head` too, once the supplier's head shows its alarm.

**Tests.** In `alarms`: `wrong_total_that_only_a_third_region_receives_raises_an_alarm`,
`third_region_adopts_the_alarm_about_a_wrong_total` and `third_region_adopts_no_false_alarm_about_an_honest_total`.
No real process was made to miscalculate.

**Cost.** None. The alarm still has no evidence that an auditor can verify.
