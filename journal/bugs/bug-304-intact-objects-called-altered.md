# Intact objects were called altered

**Found by** a model tester.

**Symptom.** A rebuild reported intact objects as altered, and the manual said to move them away. After a
restore, the objects of the earlier history were reported too, and blocked all archiving.

**Cause.** A reader searched the sections, and then read their number again. A section that was appended in
between was taken for that of the block. And two histories had one name for an object.

**Fix.** The number is read once, before the search. A new history's object gets the next free suffix
([design](../archive.md#two-histories-in-one-store)). A reader without sections checks each entry's term. The
manual moves an object away only if another copy exists.

**Test.** `archive::tests::read_during_the_rebuild_of_sections_finds_no_alteration`,
`reader_without_sections_selects_the_generation_of_its_log`, and
`archive_destinations::history_after_a_restore_is_archived_beside_the_one_that_it_gave_up`.

**Cost.** Two further reads before an upload, and for each object of a rebuild. Release 0.4.0 cannot read a
name with a suffix.
