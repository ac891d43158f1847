# Bug 287: an unchanged file paid a row that a labelled import had paid in another notation

**Found by.** An independent test of imports, as a lead.

**Symptom.** An import stopped before a row with the reference `1 1/2`. A labelled import paid it as `1.5`, and resuming the original
paid it again.

**Cause.** An unchanged file was compared only from the next overlapping reservation on. An import with ids or a label records none.

**Fix.** The notations are compared with every debit since the file's last reservation.

**Test.** `unchanged_file_does_not_pay_a_row_that_a_labeled_import_has_paid_in_another_notation`.

**Cost.** An interrupted import needs `--allow-new-rows` if a transfer since then has the accounts and amount of an unpaid row, and a
reference in another notation.

**Limit.** Other plain text under a new label or ids counts as a further payment, as it does after the original has finished.
