# Bug 334: clients accepted a retired key's receipts for up to a minute

**Found by** a model tester of access rights.

**How it showed.** After `rotate-key` had returned, a running Python client accepted and saved a receipt that the old key had signed.
The Rust client had the same interval.

**Cause.** Both read the member sets once a minute, from the replica that also signs the receipts.

**Fix.** The member sets are a lease of 2 s, counted from the start of their read. A receipt that arrives later waits for a new
read, which goes to the followers in turn, and the commands that retire a key return only after the lease. Reading the sets for every receipt would
have doubled the requests of every bank.

A read that fails still does not fail the write, because a host that can withhold the sets can as well serve old ones. So
a client that reaches only the host with the retired key cannot learn of the rotation, as with any other change.

**Test.** `test_member_sets_are_read_again_once_a_rotation_has_returned`, `member_sets_are_read_again_for_a_receipt_after_their_maximum_age`.

**Cost.** A writing client makes one more read every 2 s, and a write after a pause of 2 s takes one more round trip. It also opens a connection to each follower.
`rotate-key`, `remove-replica` and `replace-replica` take 2 s longer.
