# Bug 199: holds stayed open after a stopped region had lost a member set

**Found by** an independent test of cross-region faults. The second cause came from reading the code.

**How it showed.** `sg` was restored to before a removal, and rotated its keys after the alarm. The holds
of the other regions for it never ended: "the final head does not verify".

**Causes and fixes.**

1. The source knew only the lost chain's sets. An answer now carries the sender's. If they fork from the
   known ones, they verify it, provided that a key of the latest known set endorsed the first that differs.
2. Without a fork, a head above the lost set's height was checked against that set. After a lost promotion
   it had too few signatures. A majority of an earlier set now suffices, beside the signature of the answer
   by a key of the latest one.
3. A leader whose key only the fork lists has the session of a removed replica, which has no bulk lane.
   Queries now use the control lane.

**Tests.** In `geo`: `members::final_head_of_a_fork_of_the_sets_ends_a_hold` and
`final_head_above_a_lost_promotion_ends_a_hold`, which failed before. The harness has no lanes, so the third
part was only run on separate processes, with a restart of the leader.

**Limit.** If no key of the latest known set takes part, the answer equals one that the holder of retired
keys could forge, and a false refund would create money. The hold then stays open:
`fork_that_only_retired_keys_endorsed_ends_no_hold`.

**Cost.** Each answer has its region's sets, about 1 kB each, and a query takes up to about 40 kB of the control lane.
