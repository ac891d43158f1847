# Bug 17: a message resent without its rejected payment paid the next one again

**Found by.** An independent test of the ISO 20022 gateway.

**Symptom.** Of two payments without UETR and `TxId`, the first was `AM12`. Resent alone, the second
was paid again.

**Cause.** Such a transfer id counts the earlier payments with the same `EndToEndId`, so removing
one shifts the rest.

**Fix.** The derivation must stay, or old resends would be paid. A payment now claims a record under
any id of its `MsgId` and `EndToEndId` that has its content and `InstrId`. A corrected payment whose
id was claimed takes the id that became free. A record of version 3 is found by its fingerprint. An
earlier one is found by looking up further ids: 256, or at least 4 in a message with many different
`EndToEndId`. If a record has the content but another `InstrId`, nothing is paid, and the status is
`PDNG` `NARR`.

**Test.** `iso20022::resends::edited_message_pays_each_of_its_payments_once` fails on 0.2.0.

**Cost.** Up to 256 more lookups for a payment without UETR and `TxId`.

## Records from before version 3

The further ids missed a record if more payments before it were removed. Looking up all 8,192 ids of
each `EndToEndId` would be 67 million lookups for one message.

**Fix.** Such a record now has a key of its type and `EndToEndId`, which the rebuild at the upgrade
adds (`iso20022/src/search.rs`).

| Records with the key | Search |
|---|---|
| None, or none with an amount of the message | Nothing more |
| Few | Their ids are compared with the id of each index |
| More than were read | The id of each index is looked up |

The `EndToEndId` of a message share a budget for each method ([bug 201](bug-201-payroll-after-upgrade.md)).
The submission is conditional on that key, or on all the ids, so a concurrent original is seen too. A
client accepts the receipt of a record at any index.

**Tests.** `versions::a_version_2_payment_is_found_after_any_number_of_removals` was expected to fail,
and passes. `a_large_message_settles_beside_equal_version_2_payments`,
`payments_with_common_end_to_end_ids_share_the_search_and_settle` and
`compatibility::payments::version_2_payment_without_ids_is_found_at_the_last_index_of_its_message`
fail without the search.

**Cost.** Two more index entries for each such record. A new payment without UETR and `TxId` costs
up to 8,192 hashes or lookups if the bank has such records with its `EndToEndId`, and a pass over their
index entries.
