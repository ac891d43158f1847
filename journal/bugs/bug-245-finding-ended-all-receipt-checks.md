# Bug 245: one region's lost receipt ended the check of all regions

**Found by** an independent test of recent changes to the auditor.

**How it showed.** sg and fra had both lost an acknowledged transfer. `verify-receipt --cluster` reported only sg, named only
sg as not verified, and printed no result of the healthy third region.

**Cause.** `ChainCheck::check_receipts` returned the first finding, and the command ended on it. The finding also hid a
region that had not answered, and an invalid reply.

**Fix.** `ChainCheck` keeps one finding for each region, and the command continues with the others. A receipt whose key
the region retired after it had lost the block no longer ends the file. Each region with a finding is named as not
verified, and unreachable regions and the reply at which the command stopped are reported next to the findings.

**Test.** `lost_receipt_of_one_region_does_not_stop_the_check_of_the_others` and
`finding_does_not_hide_an_unreachable_region_or_an_invalid_reply` in `crates/cli/tests/audit`.
