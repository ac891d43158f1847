# Bug 147: a camt.053 had a future `CreDtTm`

**Found by.** An independent test of the ISO 20022 fixes.

**Symptom.** A statement with a future `from` was dated by it.

**Cause.** `CreDtTm` was the end of the period, which is never before its start.

**Fix.** Such a statement is dated by the current ledger time.

**Test.** `iso20022::statements::statement_of_a_future_period_is_not_created_in_the_future` failed
without the fix.
