# Bug 225: rows were paid again after a spreadsheet had saved their file

**Found by.** An independent test of imports.

| Symptom | Cause | Fix |
|---|---|---|
| A UTF-8 file was read in a Japanese, Chinese or Cyrillic code page, which lost some bytes | Two readings had to have exactly the same bytes | The text is encoded again and read as UTF-8. It matches a reference of which that recovers a third |
| `2027-03-01` became `3/1/2027`, or `4711.10` became `4711.1` | The digits had to be in the same order | Dates of different formats match by their numbers, and decimals by their value |

Decoding each reference in every encoding was rejected, because decoders differ in how many bytes an error
consumes. Comparing `--resume` with the rest of the earlier import was too: it finds nothing if every row has changed.

An independent test of this fix was paid again with `03/01/2027` as `3/1/2027`. Dates of one format now match
if their numbers are equal, and their words are or one abbreviates the other. It also got refusals of other months in
another format, so an English month now counts as its number, and a day that a format adds must be the first.

**Tests.** `reference_is_recognized_after_a_misreading_that_lost_bytes` and
`reference_is_recognized_after_a_spreadsheet_has_reformatted_it`.

**Cost.** More rows need `--allow-new-rows` or a label if they have the accounts and amount of an earlier transfer:
`2027.1` matches `2027.10`, and `Dez-27` matches `2027-03`, because only the English months are known. Each reference outside ASCII is encoded once more, and has
an index entry for each such character.

**Limit.** A misreading that recovers less than a third of a reference is another text. Only a label or ids cover every change.
