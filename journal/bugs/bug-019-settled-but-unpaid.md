# Bug 19: `ACSC` for a payment that was not paid

**Found by.** An independent test of the ISO 20022 gateway.

**Symptom.** Three kinds of new payment were taken for resends: another `TxId` under a used UETR; at
version 1, another `InstrId` that is the only id; and one that equals the payment that 0.1.0
recorded under `TxId` `NOTPROVIDED`.

**Cause.** The digest omits `TxId`, a summary has neither id, and 0.1.0 kept no `MsgId`.

**Fix.** The recorded `TxId` is compared. A new summary ends with a digest of the id that it would
lose, a field that 0.1.0 ignores. Changing the digest instead would have made 0.1.0 reject resends
during an upgrade. A payment that equals the placeholder's record is `PDNG` `NARR`, with that
record's `ClrSysRef`: `ACSC` would be false for a new payment, and `RJCT` for a resend.

**Tests.** `iso20022::resends::resend_may_have_another_schema_version_but_no_other_transaction_id`
fails on 0.2.0. The others are `versions::every_version_tells_payments_apart_by_their_second_id` and
`a_payment_recorded_under_its_placeholder_is_not_paid_again`.

**Cost.** Release 0.2.0 cannot read the new field, so a ledger that runs it must have activated
version 2 before its upgrade. A true resend of the one placeholder payment is no longer `ACSC`.

**Limit.** An earlier summary has no trace of these ids, and refusing every match would deny all old
resends their status. `an_earlier_summary_tells_payments_apart_by_their_second_id` is expected to
fail.

**Later.** Bug 132 removed the digest from the summary again.
