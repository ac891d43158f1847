# Bug 284: `--resume` paid a file again after a spreadsheet had converted its references

**Found by.** An independent test of imports. A regression of the fix of bug 267.

**Symptom.** A paid file had `MAR2027` in every row, and a copy had `Mar-27`. The copy was paid again with `--resume`, as were six other
pairs. The comparison was also quadratic for references that start with `@` or `-`.

**Cause.** A row matched only if both references were in a listed notation, and never if both were dates. Each debit was compared
with every distinct pattern among the rows of its accounts and amount.

**Fix.** The default is inverted. A row matches a debit with its accounts and amount unless both references are plain text, or both
are in one notation with values that no reordering makes equal. Recognizing either side of a conversion is now enough. Each debit
takes two hash lookups.

**Tests.** `resumed_file_is_refused_unless_its_references_prove_other_payments` fails without the fix. `converted_reference_is_found`
has more forms, and `references_of_one_notation_differ` guards against false refusals. Two changes of notation moved from
`new_files_with_recurring_amounts_are_paid_with_resume` to the first test, because they are now refused.

**Cost.** With `--resume`, a new file is refused if the history of a row's accounts and amount has another notation, such as a number
beside plain text, or the row's date with day and month swapped. Without `--resume` it is paid.

**Limit.** A conversion between two references that both look like plain text is a rewritten reference: see bug 225.
