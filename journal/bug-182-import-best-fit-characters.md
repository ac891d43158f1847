# A file was paid again after its characters were transliterated

**Found by.** An independent test of payments and imports.

**Symptom.** An unlabeled file was imported, saved in a legacy encoding and imported again. It was paid
twice if the program wrote `_`, a best-fit letter or digit, or a transliteration for what the encoding lacks.

**Cause.** The comparison listed what each kind of character can become.

**Fix.** A second rule assumes only what every program does: it keeps the characters that the encoding
has. For each encoding that has all of one reference, the characters of the other that it lacks match any
text. `十一月` and `一月` still differ, because every encoding that has the second has the first.

A wildcard for every character outside ASCII was rejected, because it equates any two Cyrillic or
Chinese references. So was one for each character that the other reference lacks, which equates those two.

A file that was cut inside its last reference was paid again too. That stays: it equals a
valid file with another reference ([bug 22](bug-022-import-malformed-cells.md)).

**Tests.** `row_is_not_paid_again_whatever_replaced_its_unmappable_characters`, and
`unmappable_character_can_become_any_text` for every encoding.

**Cost.** More rows need `--allow-new-rows` or a label if they have the accounts and amount of an earlier
transfer: `Зарплата` matches every ASCII reference, and `货款` matches `借款`, because Shift JIS lacks `货`.
The index takes 24 more bytes for each row. A debit is compared with every row of its accounts and amount
whose reference fits other encodings: 5,000 such rows and 40,000 such debits took 16 s on a busy machine.
