# Bug 87: the account `sg:0:0` violated `/openapi.json`

**Found by.** An independent test of the ISO 20022 gateway.

**Symptom.** A client that validates replies could not read past a payment that was rejected for its
message. The event also named `sg:1:0`, which the bank had never opened.

**Cause.** The pattern of `AccountId` excluded bank 0, and routing stopped before it chose the
default account.

**Fix.** The pattern allows bank 0, since stored transfers and their receipts have it. New
rejections debit the default account, if there is one.

**Tests.** `test_rejected_payment_has_accounts_that_openapi_allows` in the Python SDK, and
`terms::a_rejected_payment_is_recorded_with_the_default_account`. With the earlier pattern restored, the first
failed on `sg:0:0`. Without the default account, the second failed with `sg:1:0`.
