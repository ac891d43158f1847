# Bug 144: a query missed the later payments of a message

**Found by.** An independent test of the ISO 20022 fixes.

**Symptom.** A query by `MsgId` and `EndToEndId` was `AG09` or `RJCT` for a paid payment that
followed unrecorded ones, or those of other receivers.

**Cause.** Only the first two transfer ids were read.

**Fix.** From version 3, such a payment has keys of its `MsgId` and `EndToEndId`, with and without
its receiver. For earlier records, a pacs.028 reads 256 ids in all, and at least 2 for each `TxInf`.

**Test.** `queries::a_payment_is_found_after_unrecorded_ones` and
`iso20022::queries::receiver_finds_its_payment_at_any_index_of_a_message` failed without the fix.

## Records from before version 3

An earlier record beyond those ids was still `AG09`.

**Fix.** A query uses the search of [bug 17](bug-017-resend-without-rejected-payment.md). Each such record has its key
in the scope of the receiving bank too, so the other members' ids are looked up only if they can
match. A query without a match is `PDNG` `NARR` if it searched fewer than 256 indexes.

**Tests.** `a_version_2_payment_is_found_after_any_number_of_unrecorded_ones` was expected to fail, and
passes. `a_payment_is_not_denied_after_an_incomplete_search` and the cluster test of bug 17 fail without
the search.

**Cost.** Up to 8,192 lookups for a query with a common `EndToEndId`, within a budget for each pacs.028.
