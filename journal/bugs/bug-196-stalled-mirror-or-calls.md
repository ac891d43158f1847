# Bug 196: a leader whose mirror could not read stayed the leader

**Found by** an independent test of the fix of [bug 33](bug-033-leader-cannot-serve.md).

**How it showed.** The leader's disk stalled on the reads of a mirror merge. Remote reads froze on the healthy
replicas of its region, and in the other regions, for as long as the stall lasted.

**Cause.** Only the executor and the gateway were watched. The leader's mirror feeds every holder, and its
thread for calls routes the reads and proofs between regions.

**Fix.** Both are pinged like the gateway. A leader hands over after 10 s without a reply, to a follower that
has waited for under 5 s. The limits are longer than the gateway's because both wait for the disk normally.

**Test.** `devices::leader_whose_background_reads_stall_hands_over_to_a_replica_that_reads` timed out without
the fix. It stalls the calls; the tester's script stalls the mirror on real processes.

**Cost.** Four more messages a second between a replica's threads.
