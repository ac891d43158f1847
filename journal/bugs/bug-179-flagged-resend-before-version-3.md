# Bug 179: before version 3, an original was paid after its flagged resend

**Found by.** An independent test of the ISO 20022 gateway.

**Symptom.** Every replica was upgraded, and version 3 was not active. A flagged resend with other ids
overtook its original, and both were paid.

**Cause.** Only version 3 keeps the flag. A new flagged payment was withheld only under a leader of an
earlier release.

**Fix.** Its message gets 503 until version 3 is active. The first fix answered `PDNG` `NARR`, which a client
of release 0.2 takes for a hold: its command exited with 0, and nothing paid the payment.
`a_flagged_payment_that_may_be_new_is_refused_before_version_3` fails with that answer.

| Alternative | Why not |
|---|---|
| Keep the flag in the digest or the summary | Release 0.2 then rejects the resend of a paid payment, as in bug 132 |
| Record a second, rejected transfer as a marker | A payment would no longer be one event in the feed |
| Treat every record as flagged | Blocks recurring payments that have their own UETRs |

**Tests.** `resends::a_flagged_resend_that_overtakes_its_original_is_paid_once_at_every_version` failed
without the fix. `payment_of_release_0_2_0_is_not_paid_again_under_another_uetr` expected a flagged
payment to settle at version 2. It now requires that after the activation.

**Cost.** Between the upgrade and the activation, a flagged resend whose original was lost settles only
if the bank sends it without the flag. A message of only recorded payments gets their statuses.

## An unflagged payment that may be a recorded one

It was `PDNG` `NARR` at every version, and the commands of releases 0.1 and 0.2 exited with 0.

**Fix.** It is `PDNG` `DUPL`, with the explanation in a second `StsRsnInf`, which the schema allows. No release
has answered a payment with `PDNG` and a reason, so no documented answer changes.

| Client | Result, on a cluster |
|---|---|
| Command of 0.1 | Exit 1: it refuses the repeated element, and checks no status |
| Command of 0.2 | Exit 1, with an unknown outcome |
| Python SDK of 0.2 | `OutcomeUnknownError`: without a receipt, `PDNG` must have `AG09` or `NARR` |

The SDK of 0.1 returns every status unchecked, here with a reason, which a hold never has. A 503 would hide
the other statuses from current clients too, and `RJCT` could be false.

**Tests.** `an_ambiguous_unflagged_payment_fails_for_a_client_of_release_0_2` was expected to fail, and passes.
`test_payment_that_may_be_a_resend_is_reported_as_unpaid` covers the current SDK.

**Cost.** An earlier client shows the message's other statuses only when it is resent without that payment.
