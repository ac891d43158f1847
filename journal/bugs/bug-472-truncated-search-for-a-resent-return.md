# Bug 472: the resend of a large pacs.004 said that settled returns were not recorded

**Found by** a model tester of [fix 436](bug-436-regressions-of-the-iso-20022-fixes.md). Release 0.4.0 has it too.

**How it showed.** A bank returned 200 payments by `OrgnlTxId`, and another bank then paid it with the same `TxId` values. The identical resend had
128 `ACSC` and 72 `PDNG` `NARR`, after which the manual said that nothing is recorded. No money moved.

**Cause.** The search for a resend's earlier return stopped at 256 payments in a message, and the answer did not say so.

**Fix.** A return with a payment that was not searched says in `AddtlInf` that it may already be recorded, and that the message must be split.
The manual states the limit. The codes are still `PDNG` `NARR`.

**Test.** `return_with_unsearched_candidates_reports_that_it_may_be_recorded`.

**Cost.** None.
