# Bug 269: `--resume` missed the first run of an import that had continued by itself

**Found by.** An independent test of imports.

**Symptom.** An import was interrupted after 8,192 rows, and continued after 14 other files. A copy with rounded references in
those rows paid them again with `--resume`.

**Cause.** The height at which the import began came from the latest 16 reservations, which had only the second run.

**Fix.** A changed file with a recorded row is compared with the whole history, so no reservation records such a height any more.
An existing reservation's extra field is ignored.

**Test.** `edited_rows_of_the_first_run_of_a_continued_import_are_not_paid_again`.

**Cost.** See bug 225.
