# A saved pacs.002 verified with another message type or a placeholder

**Found by** an independent test of the fixes to the auditor.

**Symptom.** Status 0, and nothing named as unverified, after `OrgnlMsgNmId` was changed to pacs.004, or
`OrgnlEndToEndId` to `0000000`.

**Cause.** The verifier skipped names that are no payment type, and placeholders, because a query may
have them.

**Fix.** The answered message must have the recorded type, or be a pacs.028. A placeholder for a
recorded id, and a quoted type that the record cannot confirm, are named as not verified. They are not
refused, because genuine reports repeat them.

**Test.** `each_edit_of_a_saved_report_fails` has the new cases, and failed before. No cost.
