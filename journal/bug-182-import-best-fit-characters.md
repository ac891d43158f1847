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

**Limit.** A variant letter that replaces one in an unlisted encoding, as `高` for `髙` in strict Shift JIS, is not
recognized. Without a table of variants it equals another name.
`character_can_become_its_variant_in_an_unlisted_encoding` is expected to fail.
