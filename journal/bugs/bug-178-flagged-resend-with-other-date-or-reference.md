# Bug 178: a flagged resend with a renewed date or an added `EndToEndId` was paid again

**Found by.** An independent test of the ISO 20022 gateway. The last two cases were its leads.

**Symptom.** Both copies were paid, or one was paid after the other's final rejection:

1. The flagged resend added a UETR, and had the next day's `IntrBkSttlmDt`.
2. It added or dropped `EndToEndId` under the same `MsgId`.
3. It was rejected with `AM04`, and its delayed original followed.
4. It replaced the UETR of a payment whose `EndToEndId` release 0.1 had shortened.

**Cause.** (1) A flagged payment was compared with the record's digest, which covers the date if there
is no UETR. (2) and (4) The two copies shared no key. (3) Every unflagged payment after a rejection
counted as its correction.

**Fix.** (1) The digests of the record's origin are compared, as in the opposite order. An equal
fingerprint is `AM05`. Equal content under another `MsgId` is `PDNG` `NARR`, and so is a record whose date
is unknown. (2) A record with an origin has a key of both digests. (3) A payment with the content of a
rejected, flagged one is `PDNG` `NARR` if it can be the original. (4) Such summaries have a key of their
amount.

**Tests.** These failed without the fix: `resends::a_flagged_resend_with_a_renewed_date_is_paid_once`,
`a_flagged_resend_that_adds_or_drops_its_end_to_end_id_is_paid_once`,
`an_original_is_not_paid_after_its_flagged_resend_was_rejected` and
`versions::a_payment_whose_id_release_0_1_has_shortened_is_not_paid_again_under_another_uetr`.

**Cost.** One more index entry for a record with an origin. A flagged first delivery in a series of equal
payments with one `EndToEndId` is `PDNG` `NARR`, and so is the repetition of a rejected, flagged
payment under its `MsgId` or `TxId`. Each needs a new `EndToEndId`.

**Later.** An independent test of these fixes found two more. Case 2 was still paid twice if the resend
also replaced `TxId`; an equal `MsgId` and content now count whatever the UETR and `TxId` are. And a
version 1 record with a UETR and no `EndToEndId` was paid again under a new UETR, although the flagged
resend kept `TxId`. Such a summary now has a key for its unknown ids. The test of case 2 and
`a_summary_with_only_a_uetr_is_not_paid_again_by_a_flagged_resend_with_another` failed without the fix.
A flagged first delivery without `EndToEndId` is `AM05` if it equals such a summary, and `PDNG` `NARR` if
more than 8 have its amount.

**Limit.** A record without an origin has no trace of its `MsgId` that a key could hold. A resend that
adds its `EndToEndId` and a UETR shares no id with it, which is the limit of
[bug 15](bug-015-flagged-resend-with-other-ids.md).
