# Bug 114: an interim and a closed camt.053 had one id

**Found by.** An independent test of the clients and connectors.

**Symptom.** Two pulls of one period, before and after it closed, had the same `MsgId` and `Stmt/Id`.
An importer that drops repeated ids never booked the closing balance.

**Cause.** The id covered the account, the period and the direction, but not whether it was closed.

**Fix.** An interim statement's id has its own prefix in the hash. Closed statements keep their ids.

**Test.** `iso20022::statements::interim_statement_has_exactly_the_entries_before_its_end` compares
the two ids.
