# Bug 86: a quoted amount failed a whole pacs.028, and a resend got 503

**Found by.** An independent test of the ISO 20022 gateway.

**Symptom.** One `TxInf` with `10.001` EUR made the query `RJCT`. While ledger time was paused, the
resend of a settled payment with a time limit got 503.

**Cause.** The amount's error was the message's. Times were checked before resends were known.

**Fix.** Such an amount agrees with no record. Resends are resolved first, and only new payments
depend on the time.

**Tests.** `iso20022::queries::query_must_agree_with_the_payment` fails on 0.2.0.
`versions::a_resend_does_not_depend_on_the_time` covers the resend.
