# Bug 415: a remote read just after a recovery reported a storage error

**Found by** simulator seed 948557 at f8f8dab5.

**How it showed.** A follower logged "cannot read the history: log index 128 is not in 1..=127" half a second after "epoch 5 starts after height 128", and answered that it cannot read its storage.

**Cause.** Since the fix of [bug 337](bug-337-remote-reads-went-backward.md), a remote read searches the stored log, from the epoch's base downward, for the last loss. It had waited only for the execution of the base, and a follower executes
committed entries before its disk has them. The search could also have read an entry that the base replaces. No release has that code. The gateway, which makes the same search, already waits for the disk.

**Fix.** Until the base is durable on the replica, a remote read gets 503 with that cause, and logs no error.

**Test.** `unsynced_base::remote_read_before_the_base_is_durable_causes_no_storage_error`. Its first versions passed without the fix: a follower that has restarted answers no read until its state is confirmed,
and a leader that has restarted sends the entries from its disk in a message of their own.

**Cost.** A follower that lacked the base refuses remote reads until it has synced it.
