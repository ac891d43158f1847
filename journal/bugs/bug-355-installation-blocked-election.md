# Bug 355: an installing replica kept its region down after a power loss

**Found by** model testers of storage and of recoveries.

**How it showed.** One of five replicas was copying the history when the power failed. All five started again, and the region had no leader
until the copy ended. In a smaller region, `region recover` told the operator to start that replica, which was running.

**Cause.** An election without a proven quorum waits for each voter's grant, or for its word that it is behind. An installing replica
ignored vote requests.

**Fix.** It answers them with the abstention that a replica under repair sends. Its disk is marked as behind from the start of the
installation, so this says no more than it would with an empty directory. The refusal of a recovery tells a suspended replica from a silent one.

**Tests.** `installation::region_resumes_after_a_power_loss_while_a_replica_installs` and `recovery_that_needs_an_installing_replica_says_to_wait`.

**Cost.** None. A recovery whose majority needs the installing replica still waits for it, because nothing could commit before it has the log.
