# A backup that took an hour to verify could never be restored

**Found by** an independent test of restores.

**Symptom.** Each restore began directly after its check, executed the backup, and failed because the
check had expired. The test scaled the clock instead of the history.

**Cause.** The expiry was compared with the clock after the execution, whose duration grows with the
history.

**Fix.** It is compared when the command starts. A missing clearance is now also reported at once.

**Test.** `backup::clearance_need_not_outlast_the_verification`.
