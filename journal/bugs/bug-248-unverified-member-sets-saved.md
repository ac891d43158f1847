# Bug 248: the SDK saved member sets before it had verified them

**Found by** an independent test of the clients, by reading the code.

**How it showed.** One invalid reply of `GET /v1/member-sets` left a file next to the receipts. `verify-receipt` reads
every such file, and an invalid one ends it.

**Cause.** The SDK saves the sets before it uses their keys, so that no kept receipt lacks them, and it verified them only
as it began to use them.

**Fix.** It first verifies all sets of the reply from the trust root, those of other regions included.

**Test.** `test_invalid_member_set_is_not_saved` in the SDK.

**Cost.** A client with a receipt file verifies the signatures of all member sets once a minute for each region.
