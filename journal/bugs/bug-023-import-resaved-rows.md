# A file that was saved again was paid again

**Found by.** An independent test of the clients.

**Symptom.** `Wałęsa` saved as `Wa??sa`, `Straße` as `STRASSE`, and a file without its former `id`
column were each paid twice.

**Cause.** The search compared one folded form of the reference, and only among debits with derived
ids.

**Fix.** Every debit is searched. Two references also match if replacing the characters of one that
are not ASCII gives the other.

Matching by accounts and amount alone under `--resume` was considered. It refuses the documented
case of two files that share one row and have other invoices of one amount.

**Tests.** `imports::row_that_lost_letters_or_its_id_is_not_paid_again`, and the unit tests of
`similar_rows.rs`.

**Cost.** Without ids or a label, a row that equals a transfer from any route needs
`--allow-new-rows`. So does one whose reference differs only in accented letters.
