# Bug 200: the receipt of a refusal was verified as a refund

**Found by** an independent test of the auditor.

**How it showed.** A link failed between a destination's refusal and the source's refund. `audit verify-receipt`
printed `refunded` as the signed status of the destination's reply, while the payer's money was still held.

**Cause.** The verifier translated a refusal into the status to which it leads.

**Fix.** A refusal proves `held` with its reason, as in `verify-proof`. A reply's `refunded` is its
`unverified_status`, and must have that reason.

**Test.** `receipts::refusal_verifies_before_the_destination_learns_of_the_refund` had required the wrong status.
It now requires the right one, and failed without the fix. No cost.
