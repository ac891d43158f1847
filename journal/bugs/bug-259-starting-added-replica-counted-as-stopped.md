# Bug 259: a restore took a starting replica to be stopped

**Found by** a review of the restore's probes for [bug 258](bug-258-running-host-counted-as-down.md).

**How it showed.** A region had replaced its replica after its backup. While the added one was starting, the first host
passed `restore --whole-region --accept-rollback`. Both would then have run a copy of the region.

**Cause.** The restore probed only the API's port, which a replica opens after its data directory. That can take
minutes, or last until a full disk has space. The restored replicas do not dial one that their backup lacks.

**Fix.** The host also probes the `peer_address` of each added replica in the member sets that the backup lacks. That
port is opened first. `backup check` does not, because a client need not reach it.

**Test.** `backup::members::added_replica_that_is_starting_prevents_a_second_copy_of_its_region`.

**Cost.** Up to 10 s if a firewall drops those probes. A proxy at that address needs `--stopped-replica`.
