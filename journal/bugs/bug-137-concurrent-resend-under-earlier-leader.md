# Bug 137: a concurrent resend was paid under a leader of an earlier release

**Found by.** An independent test of the ISO 20022 fixes.

**Symptom.** Two upgraded followers each paid one of a payment and its flagged resend.

**Cause.** The follower silently dropped the precondition, which that leader cannot check.

**Fix.** No precondition is dropped. The lookup reports such a leader, and a new flagged payment is
then refused. If the leader changes after the lookup, the message is resolved again.

**Tests.** `resends::a_flagged_resend_is_refused_until_its_original_arrives_at_version_2` fails if the
payment is not refused, which is now the rule under any leader. No test covered the replica's part, so
`preconditions::conditional_write_is_refused_if_the_leader_turns_out_to_run_an_earlier_release` was added.
It fails if the follower drops the precondition, and if the lookup does not report the leader. The
reproduction with a 0.2.0 leader now pays each of its 50 pairs once.

**Cost.** A flagged payment whose original was lost waits for an upgraded leader, and since
[bug 179](bug-179-flagged-resend-before-version-3.md) for version 3.

**Limit.** Two concurrent unflagged copies, of which one lacks the UETR, are both paid under such a
leader. Preventing that would stop every payment with a `TxId` during the upgrade, and the leader
itself pays both copies even in sequence.
`concurrent_unflagged_copies_are_paid_once_under_a_leader_of_an_earlier_release` is expected to
fail.
