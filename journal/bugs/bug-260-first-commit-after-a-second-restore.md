# Bug 260: a given-up host replaced the first commit after a second restore

**Found by** an independent test of restores, as a lead from the code. It was shown in a group test only.

**How it showed.** A second restore's backup was a prefix of the log of a host that was down, and that had higher terms.
The restored members committed a proposal together with their leader's first entry, and restarted. The host returned,
and they elected it.

**Cause.** A commit index is stored with the next write, so the voters [reported](bug-219-given-up-host-elected.md) a
committed entry from before the restore, which the host had too.

**Fix.** If a leader has continued a restore whose entry is not known to be committed, a voter reports that entry to a
candidate with a higher term. Every log that continues the same restore has it.

**Test.** `restore::first_commit_after_a_second_restore_survives_a_restart_beside_the_member_that_it_gave_up` in
`crates/consensus/tests/group`.

**Ruled out.** If that host runs before the restored members have elected a leader, it leads, and no entry is lost.
`second_restore_from_a_prefix_of_a_running_members_log_keeps_its_entries` passed before the fix too.

**Cost.** A given-up host that returns in that short period blocks the election until it is stopped, as it does later.
