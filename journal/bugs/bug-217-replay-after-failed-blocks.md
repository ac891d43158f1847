# Bug 217: `audit replay` compared no regions once one region's blocks had failed

**Found by** a review of the fix of bug 206.

**How it showed.** With a rewritten block in `sg`, `replay` reported neither a rollback of `fra` nor a wrong credit in
`va`. If a third region's file was unreadable too, it did not say that those blocks were unchecked.

**Cause.** The comparisons indexed the replayed regions by their ids, and so ran only if all had passed. A finding
discarded the other regions' errors.

**Fix.** The comparisons take whichever regions have passed. A head of another region is skipped, and `unchecked` names
that region. An error next to a finding is listed there too, and keeps the saved state.

**Test.** `replay::regions_are_compared_although_the_blocks_of_another_fail` and
`replay::unreadable_region_is_listed_next_to_a_finding` in `crates/cli/tests/audit`.

**Cost.** None.
