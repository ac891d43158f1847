# A revoked import that still ran paid a row again

**Found by.** An independent test of the fixes of the clients.

**Symptom.** An import with `--allow-new-rows` passed a suspended one. A third file then paid a row of
the suspended import in another spelling, and that import paid it too.

**Cause.** `--allow-new-rows` meant both that a file's rows are new and that other imports have stopped.
A scheduled job knows only the first.

**Fix.** A revoked reservation blocks checked files until its import records a late release, is run
again, or is ended by `--abandon-unfinished`.

Checking for a revocation before each batch was rejected: the batch in flight, or one that waits at a
rate limit, still arrives.

**Tests.** `revoked_import_blocks_checked_files_until_it_is_abandoned`.

**Cost.** A killed import that is never run again needs the new option once.
