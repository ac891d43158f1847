# Bug 8: a rollback of every disk of a cut-off region goes unnoticed (cannot be fixed)

**Found by** an independent test of rollbacks.

**How it shows.** A cut-off region settles transfers, and then all its hosts reboot with earlier copies
of their disks. The transfers are gone, their money can be paid again, and after the heal no region has
an alarm. `status` and `reconcile` pass.

**Why no fix exists.** Compare a run in which the region loses power at the moment of the copies and
stays down equally long. Afterwards every disk, every clock and every message in all regions is the same
in both runs. No replica, and no command that only asks replicas, can act differently in the two. In
the second run, the region must resume and reconcile.

Considered and rejected:

- Acknowledging only what another region has seen stops settlement in an outage, which is the main job.
- A counter outside the data directory is restored with the host, and a hardware counter is not
  available everywhere and far too slow for each commit.

The evidence that survives is with the clients: `audit verify-receipt --cluster` reports a lost
receipt, and so does a watcher that reached the region during the outage. Both were confirmed on this case.

A rollback of the data directories alone [is now detected](../storage-faults.md#a-commit-index-beside-the-signing-key).

**Expected failure.** `double_rollback::rollback_of_every_whole_machine_loses_no_transfer`.
