# Bug 121: `--resume` paid an appended, respelled row again

**Found by** an independent test of imports.

**How it showed.** A regenerated export, with a new deadline or spelling, was appended to a file that
had been imported. With `--resume`, which the refusal suggests, its rows were paid again.

**Cause.** The search for similar earlier debits skipped every debit whose row was still in the file.

**Fix.** Those debits are compared with the unpaid rows too, except with exact copies, which
`--allow-identical-rows` has permitted.

**Test.** `imports::respelled_row_without_a_label_is_paid_only_on_request`.

**Cost.** A file that really has two such payments, and was interrupted between them, needs
`--allow-new-rows` beside `--resume`.
