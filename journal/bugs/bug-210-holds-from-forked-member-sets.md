# Bug 210: holds from a stopped region stayed open after its member sets had forked

**Found by** a review of the fix of bug 199, and reproduced on separate processes.

**How it showed.** `sg` was restored to before a removal, and rotated its keys before a checkpoint had the alarm. After
its next leader change, its holds for `fra` stayed `held` for good, although `fra` had credited them. Nothing was logged.
It also kept reporting as `held` the transfers that it had refused and `fra` had refunded, in a test on gateways.

**Cause.** A leader whose key only the fork lists has the session of a removed replica, which has no bulk lane. The fix
of bug 199 moved the queries to the control lane, but not the answers.

**Fix.** Answers to a region with an alarm use the control lane. A removed replica can now get them, so a proof no longer
continues with decisions that the query does not name. A query therefore has at least a parcel's worth of ids.

The rules for holds are unchanged, and so is their model.

**Test.** `restore::closure_completes_over_the_session_of_a_removed_replica` in `geo`, whose harness now drops the other
lanes of such a session.

**Cost.** A query has up to 256 ids where it had one. Whoever has a retired key of a stopped region can read the decision
on a transfer of that region whose id it knows.
