# Bug 145: an incomplete query with a placeholder was `AG09`

**Found by.** An independent test of the ISO 20022 fixes.

**Symptom.** A query with `OrgnlTxId` `NOTPROVIDED` and no `OrgnlGrpInf` denied a paid payment.

**Cause.** The id that release 0.1.0 derived from the placeholder made the query count as complete.

**Fix.** That id can still find a record, but its absence gives `NARR`.

**Test.** `queries::a_placeholder_does_not_complete_a_query` failed without the fix.
