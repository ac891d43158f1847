# Bug 455: a paid file was paid again in another Unicode form

**Found by** a model tester. A file with `Müller` was imported, saved with decomposed characters, and paid in full under a new label.

**Cause.** The content marker was derived from the references' bytes.

**Fix.** It is now derived from their canonical form: NFKC, without invisible characters, and with single spaces. Row ids do not change. Release 0.4.0 marked the exact rows, so an import also looks up
the exact, NFC and NFD forms, and still records the exact one. The searches for rows without a marker compare the canonical form too. Case and the position of spaces still count, because
`2027 1 12` and `2027 11 2` are different references.

**Test.** `paid_file_is_refused_under_a_new_label_in_any_form_of_its_references`.

**Cost.** Three normalizations of each reference, and one more marker for a file that is not canonical.

**Limit.** A file that 0.4.0 marked with no-break spaces or invisible characters is recognized only with the same ones.
