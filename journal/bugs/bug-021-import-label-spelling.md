# A label in another spelling paid every row again

**Found by.** An independent test of the clients.

**Symptom.** `--label payroll` after `--label Payroll` paid unchanged rows again: with
`--allow-new-rows`, or with no option if release 0.1.0 had used the label. A label of 0.1.0 was also
missed if its rows were in another region.

**Cause.** Markers used the normalized label, and row ids the exact one. The search for 0.1.0's
imports tried one spelling, in the file's own regions.

**Fix.** Normalizing the label in the ids would pay old files again, so the ids stay.

| Earlier import | How another spelling is detected |
|---|---|
| This release | The marker has a digest of the exact label |
| 0.2.0 | With `--allow-new-rows`, a debit after the label's marker equals an unpaid row, and has another derived id |
| 0.1.0 | For each block with a debit of an unpaid row's payee and amount, some thousand spellings are hashed: every case of the first 12 letters and 5 words, other separators, Unicode forms, and one stray invisible character or space |

The search for 0.1.0's imports now covers every region that is not skipped.

**What stays open.** An id of 0.1.0 is a hash of the exact label, and a label has infinitely many
spellings. So an unlisted spelling cannot be told from last month's label on an equal standing
payment. Refusing both would make every scheduled import on such a ledger pass `--allow-new-rows`
for good, which turns off the label's other checks.

**Tests.** `imports::changed_row_under_a_used_label_is_paid_only_on_request` and
`imports::earlier_releases`. `label_without_a_marker_is_found_in_any_spelling` is expected to fail,
and shows the open part.

**Cost.** `--allow-new-rows` searches the history on a ledger of 0.1.0 and for a label of 0.2.0. For
the latter it also refuses a row that a later label has paid.
