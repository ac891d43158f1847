# Bug 213: a time reset left a cut-off region refusing every deadline

**Found by** an independent test of the fix of [bug 192](bug-192-restart-with-clocks-behind.md), whose regression it was.

**How it showed.** A cut-off region whose last block was in the future restarted with correct clocks. After
`admin time reset`, transfers with deadlines still got 503.

**Cause.** The contradiction that the restart derived from the last block outlived the reset.

**Fix.** Once a block has the epoch of a new reset, the leader discards that contradiction and accepts its
clocks. Samples of other regions still count.

**Test.** `time_reset_ends_the_contradiction_by_the_last_block`, which failed before.

**Cost.** None.
