# Bug 253: given-up hosts that were a majority of a lost member set elected a leader

**Found by** an independent test of restores.

**How it showed.** A region of seven replaced one replica, and four hosts were restored to before that. The other four
replicas started without a reboot, elected a leader, and quarantined the restored ones. A settled payment was lost, and
its balance was paid again.

**Cause.** They were a proven majority of their own member set, and such an election ignored what other voters reported.

**Fix.** A proven candidate whose log was never restored ignores all grants while a running member reports a committed
entry from after a restore. The test is
`restore::proven_majority_of_a_lost_configuration_elects_no_leader_beside_a_restored_voter`.

**What failed.** The first attempt applied to any log with fewer restores than the reported entry. A host that a second
restore gave up can have more, and its return then blocked the elections of the serving replicas.

**Second fix.** An independent test of the first rebooted one more of those hosts. The rule did not apply to that
unverified candidate, and the proven ones elected it, so a balance was paid twice. It now exempts only an attested
member. A voter applies it too, because a candidate can win before a restored voter answers. The same test suspected,
and a group test showed, that the hosts elected a leader once the restored voters stopped or restarted. A member now
keeps the report until it knows a leader or restarts. The tests are
`proven_majority_of_a_lost_configuration_elects_no_rebooted_member` and
`proven_majority_of_a_lost_configuration_elects_no_leader_while_the_restored_voters_restart`.

**Still open.** The hosts elect a leader if their logs have an earlier restore, or if no restored voter has answered
since they started.
In a partition no fix is possible, because their inputs are those of an ordinary majority.
`proven_majority_of_a_lost_configuration_elects_no_leader_in_a_partition` was expected to fail, and was deleted with that rule when
[epochs](../epochs.md#limits) replaced it. The case is now an [exception](../../docs/guarantees.md#exceptions) to the fault model.

**Cost.** If an operator abandons a restore that has served, and resumes from the old disks, a restored host that has
answered blocks their election until it is stopped and the others are restarted or attested.
