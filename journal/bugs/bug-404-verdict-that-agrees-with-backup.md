# Bug 404: a verdict that agreed with the backup made the readmission refuse it

**Found by** a model tester, on real processes of 0.4.0.

**How it showed.** The backup had refused a hold as `account_not_found`, and its source had refunded it by a verdict. `readmit` called that a disagreement.

**Cause.** It compared the reasons, and a verdict's is always `channel_stopped`. The check of a receipt did the same.

**Fix.** That reason agrees with any refusal, and with no credit.

**Test.** `backup_that_has_refused_a_hold_agrees_with_its_refund_by_a_verdict`.

**Cost.** None.
