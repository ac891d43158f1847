# Bug 16: a flagged resend was paid while its original was in flight

**Found by.** An independent test of the ISO 20022 gateway.

**Symptom.** A payment and its flagged resend with an added UETR, sent to two replicas at once, both
settled.

**Cause.** The gateway looked for the original before it submitted, and nothing ordered the two
steps.

**Fix.** The submission has a `Precondition`: the height and the secondary keys of its lookup. The
replica checks them up to its own height, and the leader against what it has proposed since. If one
is newer, the message is resolved again, up to 16 times, and then gets 503. The keys travel in
`GuardedForward`. The leader cannot derive them, because a check of all of a payment's keys would
serialize unflagged payments that merely share an `EndToEndId`. A leader of an earlier release gets
a plain `Forward`, so the guarantee starts once the region's replicas are upgraded.

**Tests.** `iso20022::resends::flagged_resend_that_races_with_its_original_is_paid_once` fails on
0.2.0. `payment_refuses_a_submission_that_has_not_seen_its_secondary_key` covers the leader.

**Cost.** 16 bytes for each key of a forwarded message.

**Later.** Bug 137 covers a leader of an earlier release.
