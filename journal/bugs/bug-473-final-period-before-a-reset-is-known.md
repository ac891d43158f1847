# Bug 473: a destination calls an unended period final until it learns of the source's time reset (open)

**Found by** a model tester of [fix 475](bug-475-flows-after-time-reset.md). Release 0.4.0 has it too.

**How it showed.** All clocks were an hour ahead. `sg` was cut off, and every region's time was reset. `fra` reported its incoming flows up to
10 minutes in the future as final. After the outage, the same period was not final and had a transfer that was sent after that report.

**Cause.** `FlowReader::read_incoming` decides that a period has ended by the source's last known head, whose time is still in the future.

**Why it is open.** No fix was attempted, for lack of time. Requiring that the period has also ended at the destination would cover this trigger,
but not a period that ends during the outage. That needs the destination to distrust a head of the source from before its own reset.

**Test,** expected to fail: `period_that_a_destination_reports_as_final_during_a_time_reset_keeps_its_rows`.
