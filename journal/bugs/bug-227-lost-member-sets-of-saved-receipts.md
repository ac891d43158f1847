# Bug 227: after a restore that lost a member change, the SDK overwrote the proof of the lost receipts

**Found by** an independent test of restores.

**How it showed.** An added replica acknowledged transfers, the region was restored from an earlier backup, and the
operator added a replica again. With its next transfer the SDK replaced the saved member sets by the new ones of the same
number, and `verify-receipt` then called the lost receipts invalid. If the numbers differed, it called the files invalid.
While the sets conflicted, it named no lost transfer.

**Cause.** The SDK took a region and a number to identify one chain of sets. `verify-receipt` had one chain for each
region, and took a conflict among its files for invalid input.

**Fix.** The SDK replaces a file only by one that has all of its sets, and otherwise writes a second. `verify-receipt` keeps
each conflicting chain (`MemberBranches`). A receipt on any of them is compared with the present chain, whose statement is
verified with the sets that the region serves. The fork is a finding with evidence, and no result of that region is printed,
because the retired majority of an earlier set can create such a chain.

**Test.** `test_member_sets_that_a_region_has_lost_are_not_overwritten` in the SDK, and
`saved_member_sets_of_both_sides_of_a_fork_prove_it_and_identify_the_lost_receipt` in `crates/cli/tests/audit`.

**Cost.** One more read of the member sets for each region in the input. An evidence file has one chain of sets, so if
the receipt and the statement have keys from different sides, only the fork has evidence.
