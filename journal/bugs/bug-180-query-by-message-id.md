# Bug 180: a query by `MsgId` denied a payment, or answered about another

**Found by.** An independent test of the ISO 20022 gateway.

**Symptom.** A query with `OrgnlMsgId` and a placeholder in `OrgnlEndToEndId` was `AG09`, or another
payment's `RJCT`, for a paid payment with a UETR or `TxId`. With a real `EndToEndId`, it was `ACSC`
although a rejected payment fitted too.

**Cause.** A payment with its own id has no key of its `MsgId`, and an `AM05` record had none either. A
similar record counted only against a rejected match.

**Fix.** A payment with its own id and a placeholder has a key of its sender and one of its receiver. If
such a payment may fit, the absence of a match is `PDNG` `NARR`, and so is a rejected match unless the
query has its `InstrId`. An `AM05` record has the key of its message. A similar record with the opposite
outcome makes either match ambiguous.

**Tests.** `queries::a_query_by_message_id_does_not_deny_a_payment_with_its_own_id` and
`a_query_that_fits_a_paid_and_a_rejected_payment_is_not_answered` failed without the fix.

**Cost.** More queries are `NARR`. A resend of the message still has the exact status. Such a
payment has two more index entries, and a query with a placeholder passes over them.
