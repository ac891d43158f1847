# Bug 47: a pacs.028 was answered about another payment

**Found by.** An independent test of the ISO 20022 gateway.

**Symptom.** A query got the status of a payment that shared one id with it: the earlier user of a
`TxId`, the other leg of a UETR, or an incoming payment.

**Cause.** Only `EndToEndId`, the amount and the accounts were compared, and no account of a payment
that was rejected for its message. A reason replaced the note that a payment is incoming.

**Fix.** `iso20022/src/quotation.rs` compares every id, the type, the agents that are members, and
the date, which version 3 keeps. A rejected payment is compared by its sender. If it cannot confirm
a quoted party, a received payment that agrees makes the query ambiguous. The note always comes
first.

**Tests.** `iso20022::queries::query_must_agree_with_the_payment` and
`query_tells_an_incoming_payment_from_an_own_one` fail on 0.2.0.

**Cost.** A query is `NARR` if it quotes a resend's new `InstrId`, or a member as agent while an
unnamed intermediary was paid.

**Later.** A record from before version 3 has no date, so a query about the next day's payment with the
same `TxId` was `ACSC`. A query is now `PDNG` `NARR` if its date had not begun when such a record was paid
([bug 202](bug-202-earlier-traffic-withheld.md)). A resend still has the exact status, because the digest
covers the date.

**Limit.** Names are not kept, and cannot be compared. Nor can a date that had already begun when a record from
before version 3 was paid, or the `InstrId` of a version 1 record: the record is the same for the right
and the wrong value, and refusing both broke ordinary queries.
`a_query_is_compared_with_a_date_that_had_begun_before_a_version_2_payment` and
`a_query_is_compared_with_the_instruction_id_of_a_version_1_payment` are expected to fail.
