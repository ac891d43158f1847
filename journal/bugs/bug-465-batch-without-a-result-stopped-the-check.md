# Bug 465: `verify-receipt` stopped at a batch whose items had all failed

**Found by** a model tester. No later receipt of the file was checked.

**Cause.** The rule that something must be verified applied to each reply, and not to the file.

**Fix.** The reply is named as `not verified`, and the check continues. A file of only such replies fails.

**Test.** `batch_without_a_recorded_result_does_not_stop_the_check`.

**Cost.** None.
