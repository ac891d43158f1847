# Bug 225: rows were paid again after a spreadsheet had saved their file

**Found by.** An independent test of imports.

| Symptom | Cause | Fix |
|---|---|---|
| A UTF-8 file was read in a Japanese, Chinese or Cyrillic code page, which lost some bytes | Two readings had to have exactly the same bytes | The text is encoded again and read as UTF-8. It matches a reference of which that recovers a third |
| `2027-03-01` became `3/1/2027`, or `4711.10` became `4711.1` | The digits had to be in the same order | Dates of different formats match by their numbers, and decimals by their value |

Decoding each reference in every encoding was rejected, because decoders differ in how many bytes an error
consumes. Comparing `--resume` with the rest of the earlier import was too: it finds nothing if every row has changed.

An independent test of this fix was paid again with `03/01/2027` as `3/1/2027`. Dates of one format now match
if their numbers are equal, and their words are or one abbreviates the other. It also got refusals of other months in
another format, so an English month now counts as its number, and a day that a format adds must be the first.

**Tests.** `reference_is_recognized_after_a_misreading_that_lost_bytes` and
`reference_is_recognized_after_a_spreadsheet_has_reformatted_it`.

**Cost.** More rows need `--allow-new-rows` or a label if they have the accounts and amount of an earlier transfer:
`2027.1` matches `2027.10`. Each reference outside ASCII is encoded once more, and has
an index entry for each such character.

**Limit.** A misreading that recovers less than a third of a reference is another text. Only a label or ids cover every change.

## Any reference, with `--resume`

**Found by.** An independent test of payments.

**Symptom.** `--resume` paid a row again after `2027-03-01 10:30` had become `3/1/2027 10:30`, and with ten other forms.

**Cause.** Only listed formats matched, and each longer list missed forms or refused other months.

**Fix.** `--resume` states that the file continues an import. The reservation before the file's earliest recorded row shows where
that import began, so last month's debits are excluded. A later debit that no row accounts for makes each new row with its
accounts and amount ambiguous. Without a recorded row or its reservation, the whole history counts, which answers the
objection above. A file whose digest has a reservation is unchanged, and is exempt. A resumed run's reservation records that
height in an optional last field, because the only unchanged rows can be those that a later run added.

**Tests.** `resumed_row_is_not_paid_again_whatever_its_reference_became` and
`changed_row_is_not_paid_again_if_only_later_rows_are_unchanged` fail without the fix. `resumed_file_can_gain_a_payment_of_the_previous_month`
and `killed_monthly_import_is_resumed_on_another_machine` guard against false refusals.

**Cost.** `--resume` is refused for a file that repeats earlier accounts and amounts, if no run has reserved it, or 0.2.0 began it. A
file without a recorded row can read every reservation.

That height was later replaced: see bugs 267 to 269.

## Every row changed, or a row of an older file

**Found by.** The same test.

**Symptom.** The forms above were still paid again without `--resume` if no row was unchanged, and with it if the row was merged
in from an older file. In the other direction, `Taxi 2027` was refused after `Tax 2027`.

**Cause.** The search knew no time, weekday, translated month or rounded number, and took any word for a month. `--resume`
compared only the debits since the resumed import began.

**Fix.** A changed file with a recorded row is compared by accounts and amount with the whole history. The search reads a
time, drops weekdays, and takes the month names of 59 locales from `pure-rust-locales`. It also matches a number with its first 15 digits,
truncated or rounded, and with digit grouping or a currency sign. Two words of one format match only if they name one month.

**Tests.** `changed_row_of_an_older_file_is_not_paid_again`, `file_whose_references_all_changed_is_not_paid_again_without_resume`,
and new cases of the two tests of the search. `dates_of_one_series_differ` guards against false refusals.

**Cost.** A recurring payment that is added to or corrected in an imported file needs `--allow-new-rows`, as it does under a label.
With equal accounts and amount, a month matches any day that can be in it, a date matches itself with a time, and a number of over
15 digits matches its rounded form.

**Cannot be fixed.** Two histories give the command the same ledger, file and options, and need opposite results.

| Paid | Next file | First history | Second history | Expected failure |
|---|---|---|---|---|
| `Rent` | `Lease` | The only row was rewritten | A further payment | `file_whose_references_were_all_rewritten_is_not_paid_again_without_resume` |
| `2027.1` | `2027.10` | A spreadsheet saved one as the other | January, then October | `october_differs_from_january_in_a_reference_that_is_a_decimal_number` |

The second is refused. Refusing the first would refuse every file without a label that repeats any earlier accounts and amount, such as
`Rent April` after `Rent March`; bug 267 is what that did to `--resume` alone. Notations that the search does not read, such as a
formula and its result, are paid again in the same way unless `--resume` is given. A word in no listed language still counts as
any month against another format, so `Invoice 7` matches `46210`.
