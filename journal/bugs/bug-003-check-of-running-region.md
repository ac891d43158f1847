# `backup check` cleared a running region

**Found by** an independent test of the operator's procedures.

**Symptom.** The check passed while the replicas were paused for 10 s, or while replicas ran that
`cluster.json` lacked. In the second case, two copies of the region each spent one balance.

**Cause.** It sent one request to each URL of the cluster file, and took no answer to mean a stopped
replica.

**Fix.** A replica counts as stopped only if its host refuses every connection for 3 s, which exceeds
the unit's restart delay, or if the operator names it with `--stopped-replica`. The probe follows the
execution of the backup, and the other regions' records must be unchanged after it. It covers the
members that the backup or any other region lists, and those that `add-replica` has recorded on this
client.

A replica that another client added while the region was cut off, after the backup, is invisible to the
check. So each restore also reads the member sets next to the host's key. A majority of the former
voters endorsed the change, and the restored region needs a majority of them too.

**Test.** `backup::members::replica_that_does_not_answer_is_not_taken_to_be_stopped` and
`running_replica_that_the_cluster_file_lacks_prevents_a_second_copy_of_its_region`. Without the probe, the
first one's check clears a paused replica.

**Cost.** A check takes 3 s longer, and needs `--stopped-replica` for each host that is down.

**Limit.** Nothing shows such an addition if the hosts' `/etc/zledger` is also from before it, and the
check runs on another client whose `cluster.json` was not extended. Every input is then equal to that of
a region without the change.
`running_replica_of_which_no_record_is_left_prevents_a_second_copy_of_its_region` is expected to fail.
