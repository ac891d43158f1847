# Bug 411: after a time reset, a restore credited a cancelled hold, and an outage refunded new ones

**Found by** a model tester of the fix of [bug 318](bug-318-cancelled-hold-credited-after-restore.md).

**How it showed.** With one unsent hold from before `admin time reset` in the backup, a restore sent all holds, and one that its bank had cancelled was credited.
With a reset after the restore, a change of leader in a later outage refunded 5 of 5 new holds.

**Cause.** The gateway took a hold as older than the loss if its Unix time was at most the base's. That time is not ordered across a reset, and can stand still.

| Option | Verdict |
|---|---|
| Compare packed ledger times | A channel batch has only Unix times, and a time that stands still would remain wrong |
| Record each channel's `sent_count` in the epoch's first block | It needs a new command, which version 4 lacks, and the block may be archived |
| **Look up the height of the hold's request in the id index** | Chosen. It is exact, and needs no format |

**Fix.** `GatewayStore::is_ordered_after` compares that height with the base's. It reads an event only after a hash collision, so it needs no archived block otherwise.

**Test.** `losses::holds_are_refunded_after_a_loss_by_their_height_and_not_by_their_time`, with a reset before the loss, one after it, and a time that stands still.

**Cost.** One lookup for each channel batch of the base, and up to 9 for the last. In a region that has ever had a loss, a new leader raises no exhausted send limit until its start has verified the id index.
