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

**What cannot be fixed.** It takes hosts that were a majority, restored together with their keys and
`listing-*.json`. With that file intact, [they wait](bug-104-old-disks-from-before-growth.md) for the later voters.

Compare two runs in which a region is cut off after the snapshots. In one it removes those hosts, and in
the other it does not, and every one of its other hosts dies. The restored hosts have the same bytes in
both, and they and the other regions exchange the same messages.

- In the second run they are the region, so they must serve while cut off. They therefore do in the first,
  until their first contact. That is [bug 8](bug-008-cut-off-region-rolled-back.md).
- In the second run they have lost history, so the others must raise the alarm. They therefore do in the
  first. `members::removed_replicas_raise_no_alarm_in_a_region_that_lacks_their_removal` is expected to fail.

These ways around it were examined, and none was built:

| Way | Why not |
|---|---|
| The removed host erases its key | The snapshot has it, and a replaced host is usually dead |
| Other regions record a removal before it takes effect | It closes only the alarm, by making the first run impossible: a cut-off region could no longer replace its dead hosts, and no region could while any other is unreachable |
| The command reports success only once the others have the set | The window is the same |
| The alarm waits for a later set | No wait is long enough, and a real rollback pays money twice meanwhile |
| A later set withdraws the alarm | By then the removed hosts may have answered a closure query or acknowledged transfers, so the region has really forked |

**Cost.** If only removed hosts run a rolled-back region, the others raise no alarm. They see it as cut
off, and it answers no client.
