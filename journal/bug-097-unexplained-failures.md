# Bug 97: unexplained test failures

## The test of a restored region's abstention

**Found by** repeated runs of `restored_region_is_no_part_of_a_global_majority_until_the_others_meet`.

**How it showed.** It failed early in 2 of about 410 runs. [One failure](backup.md#two-races-in-the-test-of-an-abstention)
was a race in the test, and was fixed. The other's output was not kept.

**Result.** The unchanged test passed 60 of 60 runs, ten at a time, on 32 cores at a load average of 45 to
over 120. It later passed 166 of 166 on commit 79748e2, two at a time, at a mean load average of 113. The cause
stays unknown. It may be the same race, but 226 runs cannot exclude a rate of 1 in 410.

## The others

- **Seed 9101906** failed because the simulator's client kept drawing removed machines. A required job
  that draws one now goes to a voter half of the time.
- **Seeds 2100695 and 2200546**, the second with `--change-members true`, both fail on commit 715fd5e. In each,
  the leader refused a forwarded submission at the bank's `disk_space` limit, and ordered the network's
  duplicate of it 391 or 251 ms later. Both pass on that commit with only d02715a applied, which decides each
  submission once.
- **`added_bank_works_in_every_region_under_load`** passed 413 of 413 runs on commit 79748e2, under the same
  load, in addition to those in [process-faults](process-faults.md). Its one failure stays unexplained.
