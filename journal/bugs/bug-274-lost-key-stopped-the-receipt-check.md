# Bug 274: a receipt by a lost key stopped the check of the others

**Found by** an independent test, once. A review repeated it on real processes.

**Symptom.** A region rotated its key, answered a resend with the new key, and was restored to before the rotation.
`audit verify-receipt --cluster` called that reply invalid, and stopped. Its transfer had survived. A lost receipt later in the file was not found.

**Cause.** No region and no file had the lost member set, so no known key verified the signature. That was treated as proof of a forgery.

**Fix.** With `--cluster`, the command names each such reply as `not verified`, and continues. It then gives both possible causes, and exits with 1, or
with 3 for a finding. It never accepts the reply. Any other invalid reply ends the command as before.

**Tests.** `receipt_by_a_key_that_a_restore_lost_does_not_stop_the_check_of_later_ones` on real processes, and
`receipt_by_an_unknown_key_fails_the_check_and_hides_no_later_finding`. Both fail without the fix.
