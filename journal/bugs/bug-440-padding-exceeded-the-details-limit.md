# Bug 440: padded texts made a payment `FF01`

**Found by** a model tester, as a lead.

**How it showed.** A payment with 30 short remittance texts, each padded to 140 characters, was rejected for its size. Release 0.4.0 pays it, and no release has this bug.

**Cause.** The details now keep the white space around a text, and it counted toward their limit of 4,096 bytes.

**Fix.** A payment that exceeds the limit is encoded again with trimmed texts, as 0.4.0 encoded all of them.

**Test.** `padding_is_removed_only_if_it_exceeds_the_limit`.

**Cost.** The receiver of such a payment gets its texts without their padding. A group header is encoded twice for each message.
