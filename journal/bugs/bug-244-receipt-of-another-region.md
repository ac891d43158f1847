# Bug 244: a key of one region could vouch for a transfer of another

**Found by** an independent test of recent changes to the clients.

**How it showed.** A dishonest server in sg dropped a transfer, and answered with a receipt that a retired key of fra had
signed. The Python SDK returned `settled`.

**Cause.** The SDK never compared a receipt's region with the one that it had called, and it knows the retired keys only
of the regions that it calls. No verifier compared the region with the event's account either. So a lookup in fra, a
Rust client that is pinned to a URL, and `verify-receipt` accepted fra's signature on a transfer within sg.

**Fix.** Every reply that the SDK verifies needs receipts of the called region. The SDK, the Rust client and `verify-receipt`
also require the signing region to hold the request's account, or for a decision the payee's (`is_foreign_to`). No honest
region records anything else, because the API answers `wrong_region`.

**Test.** `test_reply_of_a_region_needs_its_own_receipt_about_its_own_account` in the SDK, and
`region_cannot_vouch_for_the_accounts_of_another` in `crates/cli/tests/audit`.
