# One unreachable region stopped the check of all receipts

**Found by** an independent test of the auditor's commands.

**Symptom.** With one receipt of an unreachable region in the file, `verify-receipt --cluster` missed the
rollback of another.

**Cause.** The check returned at the first region that did not answer.

**Fix.** `ChainCheck` records that region, skips its receipts, and goes on. A finding takes precedence, and
otherwise the command exits with 1 at the end.

**Tests.** `unreachable_region_does_not_stop_the_check_of_another` failed before.
