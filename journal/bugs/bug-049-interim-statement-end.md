# Bug 49: an interim camt.053 had entries after its own end

**Found by.** An independent test of the ISO 20022 gateway.

**Symptom.** Under load, statements that each began at the previous `ToDtTm` repeated and missed
entries.

**Cause.** The end was a clock reading, and the entries were those of the latest block. The command
had the same mistake with the clock of its own machine.

**Fix.** Both take the current ledger time as `to`, and wait until a later block closes that period.
Ending at the last block instead would omit acknowledged transfers, or miss later ones of the same
millisecond.

**Test.** `iso20022::statements::interim_statement_has_exactly_the_entries_before_its_end`.

**Cost.** Up to about 1 s in an idle region, and 503 while ledger time is paused. Other formats
state no end, and do not wait.
