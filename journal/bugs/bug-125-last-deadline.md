# Bug 125: a deadline of "never" differed from its receipt

**Found by** an independent test of the Python SDK.

**How it showed.** A payment with `XpryDtTm` 9999-12-31 settled, but `get_transfer` refused its receipt.

**Cause.** The signed deadline is the last representable millisecond. `Timestamp::from_millisecond`
refuses that value, so the API rendered the last nanosecond instead.

**Fix.** The API and the auditor add the milliseconds to the epoch, which covers the whole range.

**Test.** `test_payment_with_the_last_expiry_time_matches_its_receipt`. No cost.
