# Bug 231: contradicted clocks still decided ages and limits

**Found by** an independent test of clocks.

**Symptom.** After a restart with clocks 8 hours ahead, blocks had the right time. But a drain pause ended at once, the banks' limits
were off, and an interim camt.053 was refused.

**Cause.** Without a reference, only the blocks used the lower bound of the time.

**Fix.** The estimate is that bound, as it is with a reference.

**Tests.** `contradicted_clocks_report_the_time_of_their_blocks` fails without the fix.

**Cost.** None.
