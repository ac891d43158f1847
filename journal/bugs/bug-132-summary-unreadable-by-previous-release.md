# Bug 132: release 0.2.0 could not read a new summary

**Found by.** An independent test of the ISO 20022 fixes.

**Symptom.** At protocol version 1, a 0.2.0 replica answered `RJCT` `AM05` to the resend of a
payment that an upgraded replica had paid, and served another camt.053.

**Cause.** The fix of bug 19 appended ` id=HEX` to the summary. 0.2.0 accepts only its exact format.

**Fix.** The field is gone, and so is its upgrade step. Both releases compare the digest, so that
cannot hold the id either, and a second record would add events to feeds. A resend or query whose
only id is `InstrId` is `PDNG` `NARR` if it meets a summary, which also covers the summaries of
earlier releases.

**Test.** `versions::a_summary_has_only_the_fields_that_release_0_2_reads` and
`a_summary_confirms_no_payment_whose_only_id_is_its_instruction_id` failed without the fix.

**Cost.** A true resend of such a payment needs a query by `ClrSysRef` for its status.

**Limit.** Another `TxId` beside the UETR and content of a summary is `ACSC`. Neither the summary nor its
digest has a trace of `TxId`, so the ledger sees no difference between that message and a byte-identical
resend. `PDNG` `NARR` for one would be `PDNG` `NARR` for every retry of a version 1 payment with both ids,
whose status each release promises. It would protect only a second payment that repeats the UETR, the
`EndToEndId` and the whole content of the first.
`an_earlier_summary_tells_payments_apart_by_their_second_id` is expected to fail.
