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

An independent test of this fix found two faults. The listed encodings are supersets, so a name that lost a
character in GB2312, EUC-KR or strict Shift JIS was paid again. Now a character that the other reference lacks
can become ASCII, a symbol or nothing, whatever the encoding is. Only numerals are exempt. The list still decides
whether another letter outside ASCII is a replacement. Also, each pair of references was encoded anew, so
2,000 equal fees with Chinese names took minutes. Now each character is encoded once, and bit masks rule out most pairs.
The first rule skips pairs in which neither reference has a Latin letter outside ASCII or a symbol.

A file that was cut inside its last reference was paid again too. That stays: it equals a
valid file with another reference ([bug 22](bug-022-import-malformed-cells.md)).

**Tests.** `row_is_not_paid_again_whatever_replaced_its_unmappable_characters`, and
`unmappable_character_can_become_any_text` for every encoding, `character_can_be_lost_in_an_unlisted_encoding`
and `monthly_files_with_chinese_names_differ`.

**Cost.** More rows need `--allow-new-rows` or a label if they have the accounts and amount of an earlier
transfer: `Зарплата` matches every ASCII reference, and `货款` matches `借款`, because Shift JIS lacks `货`.
`工资 王伟明` matches `工资 王伟`. The index takes 40 more bytes for each row, and about 32 for each compared character.
A debit is still compared with every row of its accounts and amount that has other characters outside ASCII.

With the current tests on the earlier code, `character_can_be_lost_in_an_unlisted_encoding` fails before
both fixes, and `unmappable_character_can_become_any_text` before the first. `monthly_files_with_chinese_names_differ`
and `references_of_other_payments_differ` guard against false matches, and fail on no earlier code. The former took 289 s
before the bit masks, and under 1 s with them.

## Variant letters

**Symptom.** `髙橋` was paid again as `高橋`, which a program writes for strict Shift JIS.

**Fix.** The known encodings now include JIS X 0208, GB 2312, KS X 1001 and plain Big5, as code ranges of their
supersets. Only the letters of the saved text must fit, because programs map the symbols differently. An
ideograph that none of the four has can become any text, whatever else was kept. No table of variants is needed.

**Tests.** `character_can_become_its_variant_in_an_unlisted_encoding` fails without it, and
`monthly_files_with_variant_characters_differ` guards against false matches.

**Cost.** `工资 朱镕基` matches `工资 朱明基`, if the accounts and amount are equal too.

## Many rows with one amount

**Symptom.** 2,000 references with accents or symbols took 15 s against 2,000 earlier ones, and the time was quadratic.

**Fix.** Every save keeps the runs of ASCII, so an index selects the rows that have a reference's rarest part
of such a run, and the reverse. Bloom filters of characters and of adjacent pairs rule out most other rows.
Walking the sorted rows by their prefixes failed: a symbol matches any four letters, so 2,000 Russian names after a dash took 20 s.

**Test.** `index_of_many_rows_finds_what_the_indexes_of_single_rows_find`.

**Limit.** References that differ in no ASCII are still compared in pairs, with those filters.
