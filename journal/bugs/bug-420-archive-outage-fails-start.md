# An outage of the archive could fail a start

**Found by** a model tester, by reading the code.

**Symptom.** None was observed. A start would have ended if the id index was behind the local log, or if a
repair had lowered the commit index below the last configuration entry.

**Cause.** `index_stored_blocks` passed the archive's error on to the executor. `ConfigurationLog::load`
searched the log from entry 1.

**Fix.** The first waits. Consensus gets the last configuration entry up to the commit index, from the local
log or `log-start`. If `log-start` has a later one, the start still reads the archive, and is repeated while
that fails.

**Test.** `archive::tests::id_index_waits_for_the_archive` and
`configuration_above_a_lowered_commit_index_needs_no_archived_entry`.

**Cost.** None.
