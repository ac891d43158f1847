# Bug 179: before version 3, an original was paid after its flagged resend

**Found by.** An independent test of the ISO 20022 gateway.

**Symptom.** Every replica was upgraded, and version 3 was not active. A flagged resend with other ids
overtook its original, and both were paid.

**Cause.** Only version 3 keeps the flag. A new flagged payment was withheld only under a leader of an
earlier release.

**Fix.** It is `PDNG` `NARR` until version 3 is active.

| Alternative | Why not |
|---|---|
| Keep the flag in the digest or the summary | Release 0.2 then rejects the resend of a paid payment, as in bug 132 |
| Record a second, rejected transfer as a marker | A payment would no longer be one event in the feed |
| Treat every record as flagged | Blocks recurring payments that have their own UETRs |

**Tests.** `resends::a_flagged_resend_that_overtakes_its_original_is_paid_once_at_every_version` failed
without the fix. `payment_of_release_0_2_0_is_not_paid_again_under_another_uetr` expected a flagged
payment to settle at version 2. It now requires that after the activation.

**Cost.** Between the upgrade and the activation, a flagged resend whose original was lost settles only
if the bank sends it without the flag. A recorded payment keeps its status.
