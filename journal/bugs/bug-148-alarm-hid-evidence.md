# An alarm without evidence hid the auditor's own proof

**Found by** `restore_below_a_checkpoint_is_proven`, which failed once on a loaded machine.

**Symptom.** After a rollback below a checkpoint, a new watcher reported only `alarm`, and wrote no evidence.

**Cause.** A rolled-back region admits that after 2 s, without evidence, unless a peer has proven it by then.
`audit watch` and `audit replay` stopped at any alarm, before they compared the heads that prove the fault.

**Fix.** After an alarm without evidence, both go on, and prefer what they can show about the same region.

**Tests.** `admission_of_a_rollback_does_not_hide_its_evidence` and
`admission_of_a_rollback_is_a_finding_and_does_not_hide_the_rollback` failed before.
