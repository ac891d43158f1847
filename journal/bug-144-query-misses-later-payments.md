# Bug 144: a query missed the later payments of a message

**Found by.** An independent test of the ISO 20022 fixes.

**Symptom.** A query by `MsgId` and `EndToEndId` was `AG09` or `RJCT` for a paid payment that
followed unrecorded ones, or those of other receivers.

**Cause.** Only the first two transfer ids were read.

**Fix.** From version 3, such a payment has keys of its `MsgId` and `EndToEndId`, with and without
its receiver. For earlier records, a pacs.028 reads 256 ids in all, and at least 2 for each `TxInf`.

**Test.** `queries::a_payment_is_found_after_unrecorded_ones` and
`iso20022::queries::receiver_finds_its_payment_at_any_index_of_a_message` failed without the fix.

**Limit.** An earlier record beyond those ids is missed; a received one would need 8,192 lookups for
each member. `a_version_2_payment_is_found_after_any_number_of_unrecorded_ones` is expected to fail.
