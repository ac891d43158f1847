# Bug 437: a version 1 payment was paid again by a resend with its `TxId`

**Found by** a model tester, on real processes.

**How it showed.** Release 0.1 paid a payment with a UETR, a `TxId` and a placeholder. Its resend without the UETR, and with the debtor's name in capitals, was paid again. No release has this bug.

**Cause.** The fix of [bug 363](bug-363-outage-stopped-local-payments.md) took other content as proof of another payment. The record has no `TxId`, so content proves nothing.

**Fix.** Such a payment is new only if it credits another bank and has other content. The bank is compared, and not the account, because a default account can change. A payment without a valid route is withheld too, because its rejection would deny a paid original.

**Test.** `a_summary_is_not_paid_again_by_a_resend_that_keeps_only_its_transaction_id`.

**Cost.** On a ledger that began with 0.1, a payment with a placeholder needs a UETR if a version 1 payment had its amount and its payee's bank, and each payment is routed twice.

**Limit.** A resend that also changes the amount or the payee's bank is paid: nothing in the record tells it from a new payment.
