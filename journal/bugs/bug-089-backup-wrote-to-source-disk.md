# `create --from-disk` wrote to the surviving disk

**Found by** an independent test of backups.

**Symptom.** It failed on a disk that was mounted read-only. On any other, it rewrote the log's tail and
removed the spare segment. So did the comparison in `restore --whole-region`.

**Cause.** Both used `Log::open`, which prepares a log for appends.

**Fix.** The files are opened read-only, under `backup/src/overlay.rs`. It keeps the scan's corrections
and renames in memory.

**Test.** Every copy in `surviving_log::tests` asserts that its source has the same files and bytes
afterwards.
