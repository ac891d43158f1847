# Bug 15: a flagged resend with other ids was paid again

**Found by.** An independent test of the ISO 20022 gateway.

**Symptom.** A resend with `PssblDplct` that dropped, added or replaced its UETR or `TxId` was
`ACSC`, and paid twice.

**Cause.** A payment could be found only by its transfer id, which follows from one of its ids.

**Fix.** The id index also has secondary keys (`types/src/payment_key.rs`): each id with the type,
amount and currency. They follow from the stored transfer alone, so the rebuild at the upgrade
covers old payments. No transfer id and no digest changed. In `iso20022/src/resend.rs`, each payment
of a message first claims its own record. The others are compared with the unclaimed records of
their keys, by one predicate in `resemblance.rs`. So a flagged resend still completes a message of
which only a part was recorded. A rejected original counts too, because a rejection is final.

A resend can overtake its original, which has no flag. Judging that order needs the flag of the
recorded payment:

| Option | Verdict |
|---|---|
| Treat every payment as flagged | Rejects recurring payments that have their own UETRs |
| Record rejections under the ids that the original could have | Cannot guess a UETR, and adds events to feeds |
| Keep the flag, the date and a fingerprint, as variant 4 of `Reference` | Chosen. Protocol version 3; up to 15 bytes, and none for an unflagged payment with a UETR |

**Tests.** `iso20022::resends::flagged_resend_with_other_ids_is_paid_once_in_either_order` and
`flagged_resend_of_a_rejected_payment_is_not_paid` fail on 0.2.0.
`distinct_payments_settle_although_they_share_ids` guards the other side, and
`versions::a_record_of_any_version_is_not_paid_again_under_other_ids` covers old records.

**Cost.** About five more index entries and one more lookup for each payment; the time was not
measured. A flagged first delivery is `AM05` if it resembles a recorded payment, or if more than 8
share its `EndToEndId` and amount, which bounds the blocks that one payment reads.

**Limit.** A resend that replaces its only id shares nothing with its original but the content,
which every recurring payment shares too.
`identity::a_resend_that_replaces_its_only_id_is_not_paid_again` is expected to fail.

**Later.** Bugs 133 to 136 changed the predicate, the keys and the result of a bounded search.
