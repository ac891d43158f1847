# Bug 52: an upgrade changed closed statements

**Found by.** An independent test of the ISO 20022 gateway.

**Symptom.** After the upgrade from 0.1.0, a camt.053 lost a long `EndToEndId`, and JSON entries
gained `iso20022`. The promise had been reworded, and the checker skipped that field.

**Cause.** 0.2.0 read old summaries by new rules.

**Fix.** A statement shows a summary as 0.1.0 did: with all of its `EndToEndId` in a camt.053, and
without `iso20022` in JSON. Feeds and transfers keep that field. The command builds its camt.053
from JSON pages, so it looks those transfers up. The checker compares whole replies again.

**Tests.** `compatibility::payments::statement_of_a_version_1_payment_is_that_of_release_0_1`,
`versions::a_statement_has_the_long_id_of_a_summary_as_in_release_0_1`, and `repeatable_statements`
in an upgrade run.

**Cost.** The two releases rendered version 1 payments differently, so only one can be matched. A
copy of such a statement that 0.2.0 served differs from the present one.
