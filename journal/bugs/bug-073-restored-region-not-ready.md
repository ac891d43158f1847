# A restored region never became ready

**Found by** an independent test of the operator's procedures.

**Symptom.** Every step exited with 0, but the region did not serve: after a removal during an outage,
or from a backup that preceded a key rotation.

**Cause.** In the first case, the restore set the commit index to the last signed head. The removal then
counted as uncommitted, and an election needed the removed replica. In the second, the hosts had erased
the keys that the backup lists.

**Fix.** A region's restore commits the backup's last change of members, which is safe because every
host gets the same log. It fails on a host that the backup does not list, or whose listed key is gone,
before it changes anything.

**Test.** `backup::members::restored_region_needs_no_replica_that_it_removed_during_an_outage` and
`backup_whose_keys_are_erased_is_refused`.

**Limit.** A backup from before the rotation of a majority's keys cannot start a region, as
docs/membership.md says: only the erased keys could endorse a successor set on its chain.
