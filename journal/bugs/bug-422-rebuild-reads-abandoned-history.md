# A rebuild executed the history that a restore gave up

**Found by** a model tester.

**Symptom.** A region returned to earlier disks and repeated a term. Its first destination refused uploads, so it had only the abandoned objects.
A replica that rebuilt its derived files executed those, and was quarantined.

**Cause.** Without sections, an object was selected by its entries' terms, in the first store that had a match. `backup create --from-disk` did the same.

**Fix.** Before it removes a segment, a replica records the hash of each object's last page in `archive-objects`. Both readers accept no other object, and
fail if no destination has it. Each start compares the file with the sections, which also creates it after an upgrade or an installation.

**Test.** `reader_without_sections_rejects_another_history_of_the_same_term`, for both readers, and `rebuild_waits_for_the_destination_that_has_its_history`.

**Cost.** 48 bytes for each object, a sync for each removed object, and a read of one section for each object after a start. Without an intact record, the terms still decide.
