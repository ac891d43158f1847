# An isolated follower changed the verdicts of `reconcile` and `verify-receipt`

**Found by** a search for answers that were assumed after a timeout.

**Symptom.** `reconcile` missed a rollback. `verify-receipt --cluster` called a valid receipt invalid, or
accepted a retired key and then panicked.

**Cause.** Checkpoints were dropped after 1 s, and member sets after 3 s, and the commands went on as if there
were none.

**Fix.** `reconcile` waits for each checkpoint until `--timeout`, and reports a region that gives none.
`verify-receipt` judges no receipt before its region has served its member sets. `audit watch` reports a
region as unavailable if no replica returned its alarms.

**Tests.** `an_isolated_replica_of_the_witness_does_not_hide_a_rollback` and
`receipt_is_neither_valid_nor_invalid_without_the_member_sets_of_its_region` failed before.

The case that showed the panic expected status 1 for its receipt. It produces that receipt by rolling a region
back and rotating its keys, which is [bug 42](bug-042-key-rotation-hid-rollback.md), so the status is now 3,
with evidence. That bug's two tests and the second one above replace it.

**Cost.** While a region is unreachable, `reconcile --region` of another one takes `--timeout` longer.
