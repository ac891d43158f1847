# Bug 347: an audit from a state root misreported steps, and the audit trail an issuance

**Found by** model testers. The CSV had no `decision` for credited transfers, `unmatched` never returned to 0, and `audit-trail --account` showed a bulk issuance's total as that account's.

**Cause.** Regions capture their states at different instants, and a decision before the destination's root looked like none. The trail's row omitted `items`.

**Fix.** Such a decision follows from the source's ending, unless a verdict gave that; otherwise the cell is `before_start`. Those steps are counted in `before_start_count`. The row shows the account's credits, and then the total.

**Test.** `transfers_between_the_start_roots_have_their_decision_and_are_not_unmatched`, `decision_before_the_start_root_follows_from_an_ending_by_the_stream`, and the test of the audit trail in `cluster/listings.rs`.

**Cost.** `decision` has a new value.
