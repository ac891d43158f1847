# Bug 367: two backups failed only after the irreversible approval

**Found by** a model tester, on real processes of 0.4.0.

**How it showed.** A backup from before another region's readmission failed with a disagreement on the number of channel batches, and so did every earlier one. A
backup that ended inside a rebuild failed with an ignored command.

**Cause.** The peer's rebuild had delivered the holds in batches of its own, and kept only the number of the original ones. The request made only some of the plan's checks.

**Fix.** The plan compares holds by sequence number, and partitions them into that number of batches. It refuses a partial rebuild. The request
now runs the whole plan on a preview of the peers' evidence. See [log-proof.md](../log-proof.md).

**Test.** `region_is_readmitted_from_a_backup_that_precedes_the_readmission_of_another` and `backup_that_ends_inside_a_rebuild_is_refused_before_the_approval`.

**Cost.** The request takes as long as `readmit`, and needs this release in the other regions.
