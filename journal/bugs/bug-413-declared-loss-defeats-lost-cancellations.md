# Bug 413 (open): a stopped channel lets a verdict pay a hold whose cancellation a restore has lost

**Found by** a model tester of the fix of [bug 318](bug-318-cancelled-hold-credited-after-restore.md).

**How it showed.** va was lost. A bank cancelled a hold for va, and sg was restored to before that. va was declared lost, and readmitted with `--indeterminate deliver`. The hold was credited.

**Cause.** Only the send limit keeps such a hold back until its destination confirms a head. A stopped channel ignores that limit, so the hold enters the tree, and looks like one that was sent.

None of these options was built.

| Option | Obstacle |
|---|---|
| Refund at the declaration, without a confirmation | The lost blocks may have sent the hold, and the destination's backup may have credited it. The closure's model has that counterexample |
| Refuse the declaration until the refunds are done | They need the lost region, and checkpoints may need the declaration |
| Keep the limit on a stopped channel that is unconfirmed | A replicated rule of version 5. Final outcomes and verdicts end only holds in the tree, so a verdict must lift it, and `release` would still pay |
| Report such holds as cancelled in the source's evidence, and exempt them from its verdicts | The most promising. It needs the base's unsent range after the holds have entered the tree, and must yield to a receipt or an earlier verdict |

**Test.** `losses::hold_that_the_lost_blocks_may_have_cancelled_is_refunded_after_a_declared_loss` is expected to fail. It pays the hold by the verdict `release`.
