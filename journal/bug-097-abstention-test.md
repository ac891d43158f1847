# Bug 97: one unexplained failure of the test of a restored region's abstention

**Found by** repeated runs of `restored_region_is_no_part_of_a_global_majority_until_the_others_meet`.

**How it showed.** It failed early in 2 of about 410 runs. [One failure](backup.md#two-races-in-the-test-of-an-abstention)
was a race in the test, and was fixed. The other's output was not kept.

**Result.** The unchanged test passed 60 of 60 runs, ten at a time, on 32 cores at a load average of 45 to
over 120. The cause stays unknown. It may be the same race, but 60 runs cannot exclude a rate of 1 in 410.
