# Bug 40: a forking region made the other two publish different checkpoints

**Found by** an independent fault test.

**How it showed.** `sg` committed checkpoints with `fra` alone, was restored to older disks, and committed
others with `va` alone. One number had two roots.

**Cause.** Two majorities of three regions share only one, and it had forgotten its votes.

**Fix.** The restore reboots the region, so it now [abstains](bug-039-second-global-vote.md), and commits
nothing with `va`. The script that showed the bug times out while it waits for those checkpoints.
`checkpoints::rebooted_region_is_no_part_of_a_global_majority_until_the_others_meet` replaces it.

**What cannot be fixed.** A region may hide its rollback, or be resumed from a snapshot of its memory. Then
`va` receives exactly the messages of a run in which `sg` is honest and `fra` is down, and in that run it must
checkpoint. The same holds for `fra`. Signed votes would only give evidence afterwards, which the heads
already do. Prevention takes four regions, or no checkpoint during any outage.
`alarms::region_that_hides_its_fork_cannot_split_the_checkpoints` is expected to fail. The honest regions
[name the faulty one and resume](../fork-detection.md#diverged-checkpoints) when they meet.
