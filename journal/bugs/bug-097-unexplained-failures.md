# Bug 97: unexplained test failures

## The test of a restored region's abstention

**Found by** repeated runs of `restored_region_is_no_part_of_a_global_majority_until_the_others_meet`.

**How it showed.** It failed early in 2 of about 410 runs. [One failure](../backup.md#two-races-in-the-test-of-an-abstention)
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
  load, in addition to those in [process-faults](../process-faults.md). Its one failure stays unexplained.

## Failures on an overloaded machine

One run of the whole suite at a load average of 100 to 270 on 32 cores failed three tests. Each passed alone at
a load average of about 80, and none was changed.

| Test | What its logs show |
|---|---|
| `large_backlog_drains_without_new_traffic_…` | No WAN session began within the link's 3 s windows for 56 s. The probable cause, not traced, is the WAN threads' low priority on a shared host |
| `paused_leaders_do_not_stall_a_drain_at_one_megabit` | The drain had ended before the last fault was applied |
| `change_needs_a_majority_before_and_after_it` | Eight elections in 12 s deposed the leader that the test had chosen |

The first was tried again on real processes, with three regions and 24 busy loops on two cores, and links that were
up for 3 s and down for 4 s. About half of the windows got a session, and the longest time without one was 16 s.
Without the loops, every window got one. So a shortage of CPU does delay sessions, but the 56 s did not recur. Nothing
was changed: a dialler [pauses on purpose](../narrow-links.md) while its timers are late, and holds only wait.

`paused_leaders_do_not_stall_a_drain_at_one_megabit` failed in that way once more, at a load average of about 90. The drain
was at 51% when the test first saw 5%, and had ended before the third fault. The product did nothing wrong: the test's
own check that each fault hits the drain failed. Even in passing runs the third fault came as late as 87%. A larger backlog
was tried first, and a second reader refused it, because the race would remain. The workload is as before. Now a fault gets
a new backlog if over 60% of the current one is final. That path passed in a run with the threshold at 20%.
