# Bug 70: a member change stopped its region, or every region's checkpointed head

**Found by** an independent test of leads from the code. An independent check of a recorded history found
the last two effects.

**How it showed, and the fixes.**

1. A removal just after a follower went silent left a set without a majority, because a follower counted
   for two heartbeat intervals after its last message. The command's check and the proposal of the endorsed
   set now each send a round of heartbeats, and count only its replies, from voters that have their keys.
2. A global leader's cut advances only with its own head, and a region with a pending set publishes none.
   That leader now hands over after 5 s without a new head, whatever the reason.
3. While a set stayed pending, `GET /v1/member-sets` gave 503, so a new client could verify no receipt of a
   rotated key. After 2 s it now returns the endorsed sets, unless the pending one replaces a key. A learner
   signs no receipt until its promotion is endorsed, so those sets suffice.

**Tests.** In `storage_faults::members`: `removal_counts_no_follower_that_has_just_become_silent`,
`removal_counts_no_voter_that_has_lost_its_key` and `endorsed_sets_are_readable_while_a_removal_stays_pending`.
In `geo`: `members::checkpoints_advance_while_any_region_certifies_no_head`.

**What remains.** If a host is destroyed with its key just after a removal is recorded, and the new set has
no majority without it, cross-region transfers stay held. The old voters have signed the set by then. A
withdrawal would need a new execution rule, and whoever kept those signatures could prove a fork against
the next set. It was not built, because it closes only the few round trips before the endorsement: the same
loss just after it leaves a set of two with one key, which nothing can repair.
`lost_voter_can_be_removed_while_the_pending_set_needs_it` is expected to fail.

**Cost.** Two more local round trips per step.
