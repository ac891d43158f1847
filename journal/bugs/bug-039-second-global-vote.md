# Bug 39: a region whose disks went back voted twice on one checkpoint

**Found by** an independent test of disk snapshots.

**How it showed.** All disks of `sg` returned to a time after its last known head, but before its
acknowledgement of checkpoint N to `fra`. It then committed another N with `va`. No two heads contradicted
each other, so no alarm followed, and the checkpoints of `fra` stopped.

**Cause.** Only `backup restore` made a region abstain. After a reboot, its disks were trusted with its
global votes, although its own consensus does not trust them.

**Fix.** An election without a proven quorum already leaves a mark in the log. The gateway now abstains
for the last such mark that no checkpoint covers, as for a restore. It visits the starts of the terms, so
a later leader finds the mark too, and it starts only once its own log has the entries of its election.
A mark that no block with a payload precedes is that of the region's creation, and is exempt.

**What stays.** A rollback that leaves a majority proven gives no mark; see
[bug 40](bug-040-diverged-checkpoints.md). A ledger at protocol version 1 gets the fix with its next
activation. A leader of release 0.1 cannot receive an abstaining region's promise, and in simulator seed 15
checkpoints stopped with every link up.

**Tests.** `checkpoints::rebooted_region_is_no_part_of_a_global_majority_until_the_others_meet`.
The simulator required checkpoints of any connected majority, which is the bug: in seed 0, a region had an
unproven election and a third stayed isolated. It now waives that only while its own model of the chains
shows such an election that no checkpoint covers. Its planted vote of a restored region also hides the mark.

**Cost.** After a majority of a region reboots, it counts only in a unanimous quorum until a checkpoint has
a new head of it. If another of three regions is unreachable then, checkpoints and remote reads do not
advance until that one returns. Transfers do not wait.
