# Bug 113: `--format new` on a grown region's first hosts started a second ledger

**Found by** an independent test of consensus and storage.

**How it showed.** A region grew from one replica to three. The first was formatted with `--format new`,
without a reboot. It elected itself, answered 404 for a settled transfer, and its empty head raised a
permanent rollback alarm.

**Cause.** A reformatted member is behind until every other member reports term 0. It asked only the
trust root's members, and so none that were added.

**Fix.** It also asks the voters that its host has recorded, as for [bug 104](bug-104-old-disks-from-before-growth.md).

**Test.** `double_rollback::initial_voter_that_is_formatted_as_new_waits_for_the_added_voters`. The cost
is that of bug 104.
