# Bug 240: remote reads froze although a third region had the missed changes

**Found by** an independent test that checks clients' records under faults.

**How it showed.** `fra` was cut off and missed a batch of `sg`, which `va` served. `va` changed its leader. Then
`sg` was cut off and `fra` reached `va` again. Checkpoints advanced, but all remote reads in `fra`, also those of
`va`, stayed at the old one until `sg` returned. A `min_checkpoint` from `va` got 503. No answer was wrong.

**Cause.** A third region relayed only from its leader's buffer in memory. A new leader does not have the changes
that its predecessor pulled, a scan leaves none in it, and it holds 16 MiB. Only the origin answered a scan.

**Fix.** If an origin's head is the same in ten checkpoints, no majority of the voters has it, and a third region's
buffer lacks the changes, the leader asks that region for a scan. The other leader answers from its mirror, with the
layers above the requester's height and at most at the checkpointed head. A layer has every account that changed
since the one below it, so their union gives the exact state. A damaged layer aborts the scan, a stopped origin is
not relayed, and several third regions are asked in turn. The two new messages belong to protocol version 3, and
follow only pulls that a region sends to third regions from that version on.

A sibling: a holder that the leader had excluded from a scan waited 30 s before it copied from another holder. It
now waits 5 s.

**Tests.** `outages::missed_changes_of_a_cut_off_region_come_from_the_mirror_of_another` and
`outages::damaged_mirror_relays_no_partial_state` in the mirror's simulation. Both timed out without the fix.
`cut_off_region_that_needs_a_scan_does_not_freeze_the_others` needs a state that no region can supply, so it now
empties the third region's mirrors as well as its buffer.

**Cost.** Reads advance about ten seconds after the link returns. Merged layers can have more accounts than changed,
at most all of the origin's. The scan is cancelled when the origin's head advances again.
