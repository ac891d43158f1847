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
the others' accounts advance after about 12 s. Readiness does not wait for the copy: if every disk is replaced
before one copy ends, the accounts return only [from a third region](bug-240-third-region-did-not-relay-its-mirror.md)
or from their own.
