# Bug 242: replaced disks made a cut-off region's accounts unreadable

**Found by** an independent test that checks clients' records under faults.

**How it showed.** `sg` was cut off, and the readable checkpoint of `fra` could not advance. Two of three disks of
`fra` were replaced, the second as soon as the first replica was ready. Every read of an account of `sg` then got 503
until `sg` returned, although the third disk had served them.

**Cause.** A holder that lacked a cut-off origin pinned new checkpoints without it at once, before it had tried to
copy it. A majority of such holders advanced the readable checkpoint, and the intact holder unpinned the only copy.

**Fix.** A holder omits an origin only after 18 consecutive copy requests, at least two to each member, got no
reply. Requests count only while its view has the target's checkpoint, because a replica that still executes its
log asks for checkpoints that nobody pins any more. The leader cannot make this decision: a holder's status does
not say which origins a checkpoint has, and that format is released.

**Test.** `outages::replaced_disks_do_not_advance_past_the_last_copy_of_a_region` in the mirror's simulation saw a
refused read without the fix.

**Cost.** A replaced disk counts for the readable checkpoint only after its copy. If no replica has the origin,
the others' accounts advance after about 12 s.

## Readiness did not wait for the copy

A replica was ready before its copy began. An operator who replaced each disk once the previous replica was ready
could erase every copy. Short of that, a majority without the origin advanced past the last copy if its holder was
down for 9 s.

**Fix.** At protocol version 3, a replica that has lacked an origin since its start is not ready while that link is
autonomous. It still votes and serves. The wait ends when no holder answers, and after 2 minutes if other work
defers the copy, because a restored region has no source at all. Requests without a leader no longer count as
unanswered: no holder answers then, and the count would have ended the wait.

**Tests.** `checkpoints::replaced_disk_is_not_ready_before_it_has_the_accounts_of_a_cut_off_region` on real processes,
and `outages::replaced_disk_without_a_leader_does_not_give_up_its_copy` in the mirror's simulation. Without the fix,
the first got no answer to its reads for 90 s.

**Cost.** In an outage, a replaced disk is ready 3 s and one copy later, or 12 s later if no replica has the origin.
A holder that is silent for 9 s still counts as lost if a majority lacks the origin. Waiting for it would refuse
the reads of every other origin for as long as it is down.

## Readiness used an old view

**How it showed.** An independent test of the mirrors replaced three disks in an outage that had begun within the last
1,000 blocks. Each replica was ready after 0.3 s, and afterwards no replica had the other regions' accounts.

**Cause.** The link's mode came from the executed view, which may lag by 1,000 blocks and still showed `connected`.

**Fix.** A replica that lacks an origin is not ready until it has executed the commit index at which it joined. That
index is fixed, so new traffic does not extend the wait.

**Test.** `rejoin::replaced_disk_without_mirrors_is_not_ready_before_it_has_executed_the_log` fails without the fix.

**Cost.** A replaced disk executes up to 1,000 more blocks before it is ready.
