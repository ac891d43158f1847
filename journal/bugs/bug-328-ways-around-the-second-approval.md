# Bug 328: four ways around the second approval

**Found by** three model testers.

| How it showed | Cause | Fix |
|---|---|---|
| An approval worked after 25 hours while ledger time was paused | Only deadlines were compared with the bounds of the time | The leader answers 503 if an approval's start or expiry is between the bounds |
| One key issued twice its threshold after a pause over midnight | The same | Also if midnight is, and the currency has a threshold |
| Lowering a threshold cleared the day's usage | The rule said so | Version 5 keeps it. Version 4 refuses the change while there is usage, except to 0 or none |
| A readmission dropped a threshold silently | Only suspensions and credentials were compared with the other regions | `readmit` lists it as a lost write, and `region recover` warns after any loss |

A recovery does not set the threshold again: it acts in an operator's name, and regions may have different thresholds on purpose.

The leader judges by its executed state, so it also waits while an approval or a threshold may be in an unexecuted block.

**Siblings.** An approval that is recorded while ledger time is ahead would last too long, so it waits. After a time reset, an approval
dated in the future became usable again when the clocks reached it, and the usage of a future day was forgotten. From version 5 on, the
first block of the new epoch removes the one and moves the other to its own day. A model tester showed the former on real processes.

**Tests.** `approvals.rs` of the replica, `request_waits_while_its_day_or_the_expiry_of_an_approval_is_undecidable`,
`change_of_a_threshold_keeps_the_usage_of_the_day`, `time_reset_revives_no_approval_and_keeps_the_usage` and
`readmission_names_a_lost_threshold`.

**Cost.** In a region with a threshold, a treasury request takes one more local round trip, which checks the leader's clock.
