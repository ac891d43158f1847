# A log without its first block was repaired from another cluster

**Found by** a review of the log repair, after a lead that a disk of a later cluster blocks it.

**Symptom.** A replica lost its first log segment while a peer ran on a disk of a cluster that was created
later with the same trust root. That peer filled the gap with its own blocks, and the replica was then
quarantined. The replica's real peers ignored its requests, also while they had a leader.

**Cause.** A cluster is identified by the time of its first block. Without that block the request named no
cluster, and only the latest cluster answered such a request.

**Fix.** The time is also kept in the file `creation-time`, which a repair reads if the log cannot tell. A
request that still names no cluster, as from release 0.2, is answered beside a foreign peer only by a replica
that has a leader.

**Tests.** `other_cluster::log_without_its_first_block_is_repaired_only_by_its_own_cluster` and
`running_cluster_repairs_a_log_of_unknown_origin_beside_a_disk_of_a_later_one`.

**Cost and limits.** One small file. Without it and without a leader, such a repair waits until the foreign
directory is replaced. A foreign replica that has heard no other peer yet still answers such a request; the
result is a quarantine, and no wrong answer.
