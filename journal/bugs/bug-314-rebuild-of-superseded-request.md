# Bug 314: a recovery accepted the rebuild of a superseded request

**Found by** a model tester, on real processes of 0.4.0.

**How it showed.** The recovered region had not debited a transfer that its peer had credited, and paid the balance again. No alarm followed.

**Cause.** A replica answered `None` for a head among its unexecuted blocks, and the coordinator took that for a match. Nothing read the peers' approvals.

**Fix.** The replica executes those blocks on a copy of its state, and `None` is a refusal. The log must have the rebuild of each peer's last
approved request, and no option overrides that. `backup restore` refuses a rebuild that its directory's request has superseded. See [log-proof.md](../log-proof.md).

**Test.** `log_of_a_retired_epoch_or_a_superseded_request_is_refused` and `uncommitted_blocks_that_contradict_the_head_of_a_peer_are_refused`.

**Cost.** While it compares uncommitted blocks, one replica has a second copy of its accounts. The report of a readmitted region has version 5, so
its recovery needs this release on the client and the replicas.
