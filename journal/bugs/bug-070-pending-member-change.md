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

**What cannot be fixed.** If a host is destroyed with its key just after a removal is recorded, and the new
set has no majority without it, cross-region transfers stay held.

Take the removal of C from {A, B, C}. In any order of its steps, there is a first moment at which a majority's
signatures of {A, B} exist. They can be copied, so from then on any other successor is a provable fork. B can be
destroyed at that moment, after every check that it has answered. Each later set and head then needs B's key.
So an order only moves that moment. These were examined, and none was built:

| Way | Why not |
|---|---|
| Sign only after another round of heartbeats, and allow a withdrawal until then | It moves the moment by a few local round trips, and needs a new execution rule |
| B endorses {A} in advance | Whoever has that signature and A's key can then drop B at any time, so one key controls the region |
| A and the removed C endorse the next set | A retired key would regain its power, and verifiers could never rule out a second successor |

The loss is one of a majority of the set that the operator asked for, as it would be an hour later. Until the set
is recorded, the old voters at least keep local transfers going.
`lost_voter_can_be_removed_while_the_pending_set_needs_it` is expected to fail.

**Cost.** Two more local round trips per step.
