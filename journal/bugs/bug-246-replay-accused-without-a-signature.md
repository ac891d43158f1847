# Bug 246: `replay` accused an honest region for a damaged or edited export

**Found by** an independent test of the auditor.

**How it showed.** 16 of 1,600 flipped bits in a region's blocks gave a `rule_violation` of that region. An export with one
region's part from an earlier export gave a `rollback` of that region.

**Cause.** The replay stopped at the first broken rule, before it had compared the headers with the signed statement, and
before it had checked that statement's key against the member sets in the blocks. A rollback rested on the manifest's
`start_height`, which nobody signs.

**Fix.** After a broken rule, the replay hashes all of the region's blocks, and reports `hash_mismatch` unless they are the signed
ones. Under a retired key the region is only listed as not checked.

An export already asks each region for two statements. The nonce of the second is now a hash over the first statements of all
regions, which go to `start-statements.json`. A rollback names its region only if that nonce covers the other regions' blocks up
to their `start_height`. Otherwise it is a finding without a region. Never naming the region would have been simpler, but would have
weakened the report of real rollbacks. A separate file leaves the manifest's format unchanged.

**Test.** `broken_rule_in_blocks_that_the_region_did_not_sign_is_a_hash_mismatch`, `broken_rule_under_a_retired_key_accuses_no_region`
and `part_of_an_earlier_export_does_not_accuse_its_region_of_a_rollback` in `crates/cli/tests/audit`.

**Cost.** One more pass over a region's blocks after a broken rule. A real rollback has no region in an export of an earlier
release, or beside the earlier copy of an omitted region.
