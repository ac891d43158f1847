# Bug 219: a host that a second restore had given up became the leader

**Found by** an independent test of restores.

**How it showed.** A region was restored twice, each time with another host down and the rest attested. The host
that had missed the second restore returned, and the others elected it. The region served nothing, or every healthy
replica was quarantined with the transfers that it had settled since.

**Cause.** Raft elects the log with the highest last term, which is safe only if each leader's term follows from
the earlier ones. An attested election skips a random number of terms, so the first restore's outranked the second's
half of the time. Ordering restores by time would not do: the first can also start from a backup with more restores
in it, and two false attestations have the same effect without any.

**Fix.** A voter reports its last committed entry before it answers a vote request, and a candidate that lacks it
ignores the grant. In one history, a candidate that gets a grant always has that entry. After a power cut,
members whose committed entries contradict each other elect no leader until one side is attested, and `waiting_for`
names the other side.

**Tests.** The two of `restore` in `crates/consensus/tests/group` whose names have
`a_second_restore_gave_up`.

**Cost and limits.** One more small message for each vote request. It is the one that already reported a committed
configuration, so no format changes. A candidate of release 0.2 or earlier ignores it. A restart just after the restore's first commit is
[bug 260](bug-260-first-commit-after-a-second-restore.md).

**Second fix.** An independent test of the first started the left-out host before the first election. The restored
replicas elected it and were quarantined, because a restored log counts as committed only up to its last signed head.
To a candidate with a higher term, a restored voter now reports the end of its backup instead. The test is
`restored_members_do_not_elect_one_whose_other_restore_lacks_the_end_of_their_backup`.

**A regression.** The first fix did not wait for a contradicting voter, so that a side that was a quorum would resume
by itself. The same test made the given-up hosts a quorum of a lost member set. They elected a leader, and the
restored region's transfers were lost. That shortcut is removed. A power cut beside a given-up host now needs
attestations, as it does while that host is down or quarantined.

**A regression of the second fix.** An independent test restored one host from a deposed leader's disk, and the others
from a later backup. The host reported its uncommitted block as committed, so its peers ignored its votes, also after
it had rejoined. A member now forgets the reports once it knows a leader. A restored candidate sends the end of its
backup before it campaigns, and a restored voter whose own is superseded by it reports only its commit index. Once the
others have served, the voter cannot tell, so a power cut at its return still needs attestations. The tests are
`member_restored_with_uncommitted_entries_votes_for_a_backup_that_supersedes_them` and
`member_that_has_replaced_the_end_of_its_backup_counts_in_the_next_election`.
