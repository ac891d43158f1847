# Bug 69: removed hosts raised an alarm about their honest region

**Found by** an independent test of the documented limits.

**How it showed.** Two removed hosts of three started from old snapshots and elected a leader. Their heads
stopped the region for good, and a member that restarted followed them and was quarantined.

**Causes and fixes.**

1. Any head with a majority of an earlier set was evidence. A head that a region sends is now ignored if
   all its signers are removed replicas. A real rollback that involves a remaining member is still proven.
2. A member refused only replicas whose removal it had executed. It now also uses the sets next to its
   key, where the removed ones are a majority of a set. Refusing fewer too would keep a rolled-back region
   from electing a leader, and so from recording its alarm.
3. Nothing told the removed hosts, which kept answering clients. A member that refuses one, and any replica
   of another region, now answers with the member sets. A replica of such a majority then serves no client.

**Tests.** `members::removed_replicas_alone_raise_no_alarm` in `geo`,
`members::tests::removed_majority_is_refused_before_its_removal_is_executed` in `server`, and
`membership::removed_replica_with_an_old_disk_learns_of_its_removal_from_another_region`.

**What remains.** A region that lacks the removal sees exactly what a rollback shows, and must raise the
alarm. `members::removed_replicas_raise_no_alarm_in_a_region_that_lacks_their_removal` is expected to fail.
Until their first contact, the removed hosts are the cut-off region of
[bug 8](bug-008-cut-off-region-rolled-back.md).

**Cost.** If only removed hosts run a rolled-back region, the others raise no alarm. They see it as cut
off, and it answers no client.
