# Bug 329: after a readmission, `--compare` ignored the banks' pins for good

**Found by** a model tester. A later rollback, which only a bank's watcher had seen, passed with status 0.

**Cause.** A statement names no epoch, and a bank's file listed no incident. So each of its statements counted as older than the readmission.

**Fix.** Each watcher records the epoch of the head that it read before the statement, and a bank's learns of incidents ([design](../watch-state.md)). Pins that may be of lost blocks are named as not checked.

**Test.** `statement_that_a_bank_pinned_after_an_incident_is_compared`.

**Cost.** A bank's file from release 0.4 has no epochs, so its pins above a base are only named.
