# Bug 66: the holds of a stopped channel never ended

**Found by** an independent test of a region's restore from an online backup.

**How it showed.** After the alarm, holds to and from the restored region stayed held for good, also one
that an honest region had accepted after the loss and had never delivered.

**Cause.** Only the outcome stream ended holds, and an alarm stops it.

## Fix

At protocol version 3 the source asks about its oldest open hold. The destination answers with a certified
head that shows the channel as stopped, and with a Merkle proof of its `Decision` events from that hold on.
The source applies each decision that has the hold's number and transfer. Once none is left, it refunds
the rest. Both directions use this one rule, and no snapshot, head or checkpoint changes its format.

`crates/geo/tests/models/closure.rs` explores two transfers, and up to three concurrent chains of either
region: 1.1 million states, of which the default test takes those with two chains. Without any one of these guards it finds a counterexample:

| Guard | Without it |
|---|---|
| The head has the stop | A queued delivery credits a refunded hold |
| No delivery executes after a region's alarm about itself, which version 2 allowed | The same |
| Only the chain on which local writes were resumed answers | One fork causes the refund, and the operator keeps another with the credit |
| A decision must name the same transfer | A rolled-back source reuses a number, releases an unpaid hold, and refunds the resend of the paid one |
| No refund below the `decided_count` of a recorded head | A checkpoint proves the credit of a refunded transfer |

The model also fails if the operator selects two forks. Nothing can prevent that: the second may be cut off
from all who know of the first. The selection is signed by one current replica, like a rollback's admission.

The outcome stream was rejected as evidence. It has only numbers, and after the usual restore the
destination has consumed more parcels than the source can prove anything about.

An honest source also waits until all other regions have stopped the destination. It then has their last
heads of it, and checkpoints can omit it, as they must once `resolved` exceeds its checkpointed `decided`.

The first version read only the highest known heads. An independent test replaced the deciding one with a
higher head of the restored chain, and got a refund of a hold whose credit a checkpoint proved. A refund now
waits for a checkpoint that shows the other regions' stops, and for a search of every checkpoint since the
hold (`hold_that_an_earlier_checkpoint_shows_as_credited_is_not_refunded`). It also got a refund of a credited hold
from a destination that had just been restored, since a stopped source raises no alarm. Such a chain now
answers only once a checkpoint covers it (`restored_destination_that_no_checkpoint_covers_causes_no_refund`),
which may never happen if the other regions are all stopped. The model found neither case, and has neither guard.

## Holds that no evidence decides

| Case | Why |
|---|---|
| No final head, or an `invalid_head` alarm | "Credited, and the outcome never arrived" and "never delivered" look the same to the source |
| A recorded head decided the hold, in a block that is lost | A refund can contradict a certified credit. A release pays for a credit that no surviving account has |
| A transfer ended before the rollback lost one side | No hold is left. Repeating a lost debit can overdraw |

## Holds that stay open although evidence exists

- Those behind an undecidable hold. Heads and proofs count the resolved holds with one cursor.
- Those of a rolled-back source from its first reused number on. It takes such holds only while it knows of
  no loss. Ending them needs a proof of absence from all of the destination's later decisions.
- Undecided holds between two regions that both lost history. The model does not cover two faulty regions.

`zledger reconcile` lists all of them as `undecided_holds`. A credit that no recorded head covers is unknown
to the source, so its event can outlive a refund, like any receipt of a lost block.

**Tests.** `accepted_rollback::holds_of_the_stopped_channels_end_once_local_writes_resume` on real processes,
`closure::*` on gateways, and `stopped_channel_ends_holds_only_as_a_final_head_allows`.
`undelivered_hold_behind_an_undecidable_one_is_refunded` is expected to fail. The script that showed the
bug never resumes local writes, so the first of these tests replaces it.

**Cost.** Decided holds end at up to 256 per round trip, and undecided ones at up to 32,768. After the first
refund, the checkpoints' totals omit the stopped region.
