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

**Limit.** A record from before version 3 is missed if more payments before it were removed than
those further ids. All 8,192 ids for each `EndToEndId` would be 67 million lookups for one message.
`versions::a_version_2_payment_is_found_after_any_number_of_removals` is expected to fail.
