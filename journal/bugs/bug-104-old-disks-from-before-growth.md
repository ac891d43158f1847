# Bug 104: disks from before a region's growth formed a region of their own

**Found by** an independent check of a recorded history across member changes.

**How it showed.** A region grew from three replicas to seven. After a power cut, the first three
returned with disks from before the growth, elected a leader at once, and paid a spent balance again.

**Cause.** "All voters" came from the configuration in the old log.

**Fix.** The host already keeps the latest member sets next to its signing key. If the log lacks the
last of them, an election without a proven quorum also waits for that set's voters. The election of an
only voter goes through the same check, which removes the documented exception for it. Marking the disk
as behind instead would be wrong after a power cut between a set's execution and the log's sync.

An independent test of that fix elected a voter that was down during the growth, and so had recorded
nothing. An unproven voter therefore also refuses a candidate whose log ends before its recorded set.

**Tests.** `double_rollback::disk_from_before_the_growth_of_its_region_waits_for_the_added_voters` and
`voter_wait::member_that_recorded_added_voters_refuses_a_candidate_that_missed_them`.

**Cost.** None in a running region. One whose disks all predate the recorded set elects no leader, and so
raises no alarm; `waiting_for` names the set. A cluster that is created again with the same trust root needs the
earlier cluster's `listing-*.json` removed, if that one had changed its members or keys.

**What remains.** If every voter of the earlier set is restored together with that file, nothing on
those hosts knows of the growth. That is [bug 8](bug-008-cut-off-region-rolled-back.md) for the earlier set.
