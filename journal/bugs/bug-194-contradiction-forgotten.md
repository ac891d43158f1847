# Bug 194: a restart forgot that the clocks were contradicted

**Found by** a review of the fixes of [bug 166](bug-166-drift-beside-one-region.md) and
[bug 167](bug-167-contradiction-expired.md).

**How it showed.** A region knew that its clocks were wrong, and restarted with them during an outage. After
10 s it rejected valid deadlines, or settled expired ones.

**Cause.** The reference and the other regions' samples were only in memory. Voters relay them, which covers
a change of leader and a rolling restart, but not a restart of all. Likewise, a later time of most regions
was forgotten 60 s into an outage.

**Fix.** Once a second, each replica syncs the contradicting time with the voters' median
(`node/clock/record.rs`). After a restart the leader advances it by the clocks, and relays it as an expired
sample. The newest file of a majority counts ([bug 211](bug-211-outdated-time-record.md)). Clocks that
were set back meanwhile void it. A later time of most regions now becomes the reference.

**Tests.** `unconfirmed_step_decides_no_deadline_after_a_reboot_or_a_failover`, the two cluster tests
`contradicted_clock_*_after_a_restart_in_an_outage` and `later_time_of_most_regions_outlasts_an_outage`, which
failed before. `outdated_record_of_one_replica_delays_no_deadline` and
`clocks_that_were_corrected_while_the_region_was_down_are_accepted` check the opposite errors.

**Cost.** A correction during a reboot can look like a longer downtime, and the time then stays unconfirmed
until a link returns.

**Limit.** The record can be a second old, and all the files can be lost or damaged. Such a restart
is one with wrong clocks that nothing witnessed ([bug 55](bug-055-majority-of-clocks-ahead.md)).
