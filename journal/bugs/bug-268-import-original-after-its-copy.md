# Bug 268: an unchanged file paid a row that its changed copy had paid

**Found by.** An independent test of imports.

**Symptom.** An import stopped, and a copy with reformatted references finished it. The original was run again with `--resume`,
and paid those rows a second time.

**Cause.** A reservation with the file's digest exempted it from the comparison by accounts and amount, whatever followed.

**Fix.** The exemption ends at the first overlapping reservation after the file's latest one. The comparison also applies to a run
that continues by itself, which had the same fault.

**Test.** `unchanged_file_does_not_pay_a_row_that_its_edited_copy_has_paid`.

**Cost.** An interrupted import needs `--allow-new-rows` if, since another file was imported, a transfer had the accounts and amount of
one of its unpaid rows.
