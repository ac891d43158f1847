# Bug 286: `Mar 2027` was paid again as the Finnish `maalis.27`

**Found by.** An independent test of imports. A regression of the fix of bug 225.

**Symptom.** A copy with the translated month was paid again, with and without `--resume`.

**Cause.** No translation counts if one language has both words, and `mar` counted as Finnish because it is a prefix of `marraskuu`.

**Fix.** Only the names and abbreviations of the locale data exclude a translation, and no generated prefix does.

**Test.** `file_whose_references_all_changed_is_not_paid_again_without_resume`.
