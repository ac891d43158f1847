# Bug 228: clients rejected settled writes for good after a rollback had lost a member change

**Found by** an independent test of restores.

**How it showed.** `sg` removed a replica, was restored from an earlier backup, and resumed local writes. New clients that
had also called `fra` reported settled writes in `sg` as unknown. Once `sg` had repeated the change, they did so in `fra`
too, and `verify-receipt --cluster` failed on a file with only receipts of `fra`. Without the repetition it called a receipt
of the surviving chain invalid. A running client failed after a repeated addition, which no other region had seen.

**Cause.** Both clients and `verify-receipt` merged the sets of all regions from every reply, and stopped at the first
conflict. The other regions serve a lost set for good.

**Fix.** A client takes a region's sets only from that region. It follows a conflicting set if a key of the latest known
set is among its signers. That gives such a key no new power, since it can sign any receipt. Following every fork was
rejected: removed hosts with old disks could then make their retired keys valid again. `verify-receipt` reports a lost or
forked set as a finding about its region, and only if the input has receipts of it.

**Test.** In `crates/cli/tests/audit`, `client_takes_the_member_sets_of_a_region_only_from_that_region`,
`running_client_follows_a_fork_of_member_sets_unless_only_retired_keys_endorse_it` and
`lost_member_set_concerns_only_the_receipts_of_its_region`. In the SDK, `test_reply_of_another_region_changes_no_key` and
`test_fork_is_followed_unless_only_retired_keys_endorse_it`.

**Cost.** A client no longer learns of a retired key from another region's reply. A running client that knows a key as
retired must be restarted if a restore brings that key back.
