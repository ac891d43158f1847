# Bug 441: below version 4, a resend without its UETR was paid in a second region

**Found by** a model tester, as a lead.

**How it showed.** One region paid a payment with a UETR and a `TxId`. Another paid its unflagged resend that had only the `TxId`.

**Cause.** Below version 4, a region read another's records only if that one had a transfer id of the message, because a leader of 0.3 answers no other question. The resend has another transfer id.

**Fix.** The region also asks for the other leader's version, and compares every key with a leader that supports version 4.

**Test.** `resend_without_its_uetr_is_not_paid_in_another_region_before_version_4`.

**Cost.** A second round trip between regions for each message, until version 4 is active.

**Limit.** A leader of 0.3 cannot look up a key for another region, so only ids are compared with its records until it is upgraded.
