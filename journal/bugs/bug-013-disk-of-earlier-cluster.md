# A disk of an earlier cluster won an election

**Found by.** An independent test of disk faults.

**How it showed.** A cluster was created again with the same trust root. One host then started from
a disk of the earlier one, and that cluster's transfers settled in the live chain. A log repair also
took entries from such a disk.

**Cause.** Both logs begin with term 1, and Raft takes entries with the same index and term for
equal.

**Fix.** A cluster is identified by the time of its first committed block that has one. That needs
no stored state, so existing ledgers and restored backups have it. Consensus messages and repair
requests carry it, and a replica ignores those with another.

A voter of an *earlier* cluster counts as behind, and uses up one tolerated rollback. The region
thus continues exactly where it would with an old disk of its own. The earlier cluster gets no such
allowance, so after a reboot it does not resume beside a disk of the later one. No directory is
changed: the replica says what it waits for.

A random first term would keep the logs apart, but the old disk could still win and get the healthy
ones quarantined.

**Tests.** `storage_faults::other_cluster`.

**Cost and limits.** About 6 bytes per consensus message. Replicas of earlier releases neither send
nor check the time. A replica that knows of no committed block has none to compare.
