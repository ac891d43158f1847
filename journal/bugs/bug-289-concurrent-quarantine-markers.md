# Bug 289: two threads raced to create the quarantine marker

**Found by** an independent test of storage. The fix of bug 271 caused it.

**How it showed.** Concurrent reads of a rewritten block ended the replica with "File exists" in 4 of 20 rounds.

**Cause and fix.** The marker was checked and created without a lock. It now takes that of the identity.

**Test.** None was written. The finder's script had no exit in 20 rounds with the fix.
