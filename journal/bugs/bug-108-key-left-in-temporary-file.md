# Bug 108: a kill during a key rotation left the retired key on the host

**Found by** an independent test of key rotations.

**How it showed.** A replica was killed while it saved its key file. The repeated rotation succeeded,
but a hidden temporary file kept the retired key for good.

**Cause.** The temporary file had a random name, and nothing removed it.

**Fix.** Its name starts with the target's, and each save of the keys first removes such files. A
retired key is erased by a save, so no copy outlives it. Leftovers of earlier releases, named
`.tmpXXXXXX`, cannot be told from other programs' files; the changelog asks to delete them.

**Test.** `saving_keys_erases_the_temporary_file_of_an_interrupted_save` in `crates/config`. No cost.
