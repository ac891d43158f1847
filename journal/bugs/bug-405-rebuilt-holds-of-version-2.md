# Bug 405: a rebuild gave holds from before version 3 another time

**Found by** a model tester, on real processes of 0.4.0.

**How it showed.** After a readmission, `reconcile` failed for a period that ended inside a channel batch of release 0.2.

**Cause.** The evidence had the time of each hold's block, but both regions count such a hold at the time of its batch.

**Fix.** The evidence takes that time from the index of flows, since the outbox discards resolved batches.

**Test.** `both_sides_report_any_period_exactly` also compares the evidence with the stored batches.

**Cost.** A page of evidence reads a table of that index. The index has seconds, so such a credit's `original_time` loses its milliseconds.
