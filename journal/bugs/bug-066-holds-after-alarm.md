# Bug 66: the holds of a stopped channel never ended

**Found by** an independent test of a region's restore from an online backup.

**How it showed.** After the alarm, holds to and from the restored region stayed held for good, also one
that an honest region had accepted after the loss and had never delivered.

**Cause.** Only the outcome stream ended holds, and an alarm stops it.

## Fix

At protocol version 3 the source asks about its next holds by `(bank, id)`. The destination answers with a
certified head that shows the channel as stopped, with the ids that its index lacks, and with a Merkle proof
of its `Decision` events on the next ones. The source applies each decision on the same transfer, refunds
each absent one, and skips a hold that no evidence decides. Both directions use this one rule.

A skipped hold ends only by a [verdict](#verdicts) or a [readmission](../readmission.md#after-a-closure), so all others end in order. The state keeps the skipped ranges, and
statuses, statements, bank reports and the auditor's replay consult them. A head's `resolved_count` stays at
the first open hold, so no head or checkpoint changes its format. A proof of a later hold can therefore omit
its ending unnoticed, which `verify-proof` says.

One replica signs the absence of an id, from the index that also prevents double payments. A certified proof
would be every decision since the backup. The first version inferred absence from the final head's count,
which fails once a source has reused a number. The outcome stream was rejected for the same reason.

`crates/geo/tests/models/closure.rs` explores two transfers, forks of either or both regions, and the checkpoints
of each majority. The default test takes 456,000 states, and the ignored one adds a third chain, or forks of
both regions at once. Without any one of these guards it finds a counterexample:

| Guard | Without it |
|---|---|
| The head has the stop | A queued delivery credits a refunded hold |
| No delivery executes after a region's alarm about itself, which version 2 allowed | The same |
| Only the chain on which local writes were resumed answers | One fork causes the refund, and the operator keeps another with the credit |
| Any other destination answers once a checkpoint has its stop | An old copy of it causes the refund of a credited hold. A stopped source raises no alarm |
| A decision must name the same transfer | A rolled-back source reuses a number, and releases an unpaid hold |
| Absence is looked up by id | It refunds the resend of a paid one |
| No refund below the `decided_count` of a recorded head | The source refunds what it knows as credited |
| Nor below that of any checkpoint since the hold | A higher head of the restored chain has replaced the deciding one in the latest checkpoint |
| A stopped source searches its checkpoints too | It and the destination alone committed the credit, and the destination lost it unnoticed |
| An honest source waits for a checkpoint with all other regions' stops | A checkpoint that it lacks proves the credit |
| A stopped source refunds nothing by the answer of a stopped destination | The same |

An independent test found two refunds of credited holds in the first version, whose model had no checkpoints: the
replaced head, and a destination that had just been restored. The model now finds both. It also found two more,
which gateways reproduce: a stopped source skipped the search
(`stopped_source_refunds_no_hold_that_its_own_checkpoint_shows_as_credited`), and the destination relied on knowing
of its restore (`old_copy_of_the_destination_that_knows_of_no_restore_causes_no_refund`).

The second is also how removed hosts on old disks could have ended holds. Their signature counts only at a source
that lacks their removal, as after its rollback, and now they also need a checkpoint with the third region.

**Not in the model.** Without a majority of unstopped regions, as in a ledger of two, no checkpoint can follow. The
destination then answers unless it knows of a restore that no checkpoint covers. The model also fails if the
operator selects two forks. Nothing can prevent that: the second may be cut off from all who know of the first.

## Holds that no evidence decides

| Case | Why |
|---|---|
| No final head, or an `invalid_head` alarm | "Credited, and the outcome never arrived" and "never delivered" look the same to the source |
| A recorded head decided the hold, in a block that is lost | A refund can contradict a certified credit. A release pays for a credit that no surviving account has |
| The destination decided the id with other content | A refund makes one id both credited and refunded. A release pays what nobody received |
| A transfer ended before the rollback lost one side | No hold is left. Repeating a lost debit can overdraw |

## Two regions that lost history

Between two regions that both lost history, decided holds end, and the others stay open. The stopped source gets
no later checkpoint, and any of those can prove a credit that the destination has lost. The two regions alone cannot
decide: their disks are the same whether or not the lost blocks had that credit. So the model tried four rules by which
the third region clears a hold, with two forks of each end.

| The hold is refunded if | Result |
|---|---|
| Its number is above every checkpoint's `decided_count` | Unsound. A lost chain of the source sent the transfer as number 0, and a checkpoint has its lost credit. Its resend is number 1 |
| No checkpoint's `decided_count` exceeds the final head's | Unsound. The destination's two chains each credited one hold, but from different chains of the source |
| As the first, and the decided holds are a prefix of the source's | Sound. It clears no hold of a source that has reused a decided number, as in the test |
| The checkpointed decisions are a prefix of the surviving chain's | Sound, and would clear the test's hold |

`counts_of_the_witness_cannot_clear_a_hold_between_two_stopped_regions` keeps both counterexamples. An ignored test
checks the sound rules.

The last rule reads which transfers were decided, and a head does not show that. The tree of outcomes has numbers and
refusals but no ids, so it is equal in the second counterexample. The trees that do commit to the ids, of the
destination's blocks and the source's holds, can end in lost history, for which nobody has a proof. The third region
would have to find the first head with each count, get a consistency proof for it from the stopped destination, and sign
the result for the stopped source. That is a new protocol among three regions whose error refunds a credited transfer,
and it is not built.

`zledger reconcile` lists all open holds as `undecided_holds`. A credit that no surviving head covers is unknown
to the source, so its event can outlive a refund, like any receipt of a lost block.

## Verdicts

No rule can decide these holds, so an operator does, in the source's chain. `DecideHolds` records the verdict, and the leader applies it
with `ApplyVerdict`, 256 holds at a time. The state machine derives the endings from the record, so a leader cannot choose them.

| Option | Verdict |
|---|---|
| The command itself ends the holds | A request has exactly one event, and a backlog has millions of endings |
| A range of sequence numbers for each verdict | Built first. No API shows a sequence number, and skipped holds would have to end in any order |
| **One ending for all open holds, and a list of exceptions by id** | Chosen. The CLI reads each exception first, because a mistyped id gives the opposite ending |
| Apply it at once | It would override an answer that arrives 2 s later. So it first covers only what an answer has skipped, and the rest after 10 s without one |

Skipped holds end in order among themselves, but after later holds, which broke four derived structures. The file of resolutions is
sorted, so it omits them, and the state lists their blocks instead (`LateEnding`), which statements need anyway. The flow tables count such a
refund like a cancellation, which was already unordered. The feed's search for a released hold restarts at the first segment. The auditor
keeps those transfers and refunds in memory.

**Tests.** In `accepted_rollback` on real processes: `holds_of_the_stopped_channels_end_once_local_writes_resume`,
`holds_behind_lost_credits_are_refunded` and `holds_with_reused_sequence_numbers_end_by_their_ids`. Also `closure::*` on
gateways, and `skipped_holds_stay_open_in_heads_reports_and_snapshots`. The script that showed the bug never resumes
local writes, so the first of these tests replaces it.

**Cost.** Decided holds end at up to 256 per round trip, and undecided ones at up to 2,048. Holds from a stopped
region wait for a checkpoint. The outbox keeps all parcels from a skipped hold on. After the first refund, the
checkpoints' totals omit the stopped region.
