# Feeds of local blocks can need the archive after a start (open)

**Found by** the model that fixed bug 357, in the simulator.

**Symptom.** If the last stored boundary of a replica's activity index is archived and the archive is down, every feed of that replica gets 503.

**Cause.** Entries are numbered from the first block on, and the indexer resumes at its last stored boundary. An installation does not copy that index.

**Test.** `restarted_replica_serves_local_entries_before_it_has_indexed_the_archive` is expected to fail.
