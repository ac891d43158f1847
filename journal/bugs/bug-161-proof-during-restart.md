# Bug 161: a restarting replica denied a covered transfer its proof

**Found by** the simulator, seed 5400237. It came with the fix of bug 11, and was in no release.

**How it showed.** A request for a proof got "checkpoint 2 covers no transfer", although it did.

**Cause.** A restarted replica's lookups find nothing until execution has verified its id index. Other
reads wait for that in their ReadIndex. A proof is computed while its ReadIndex is in flight, and that
early, empty result was returned.

**Fix.** While the index is unverified, the proof waits for a ReadIndex first.

**Test.** `proof_that_is_requested_during_a_restart_finds_its_transfer` restarts a replica with a stalled
executor. It first ran that seed, which later changes gave another schedule. No cost.
