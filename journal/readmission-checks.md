# Checking a readmission

## The auditor

A readmission is a rewrite of history, which is what the auditor exists to report. It needs a rule for the one
rewrite that is no finding.

| Option | Result |
|---|---|
| Trust the epoch in the region's own head | Rejected: a region could excuse its own fork |
| Excuse the heights between the base and the epoch's start | Rejected: a region that was cut off can have signed a higher statement than any peer knows |
| Require a majority's approval in certified heads, and drop the pins above the base once | Chosen. Statements and receipts name no epoch, so the state file records which incidents it has applied |

A lost receipt stays a finding, because its bank must act on it.

## The simulator

The model keeps the lost blocks, which the product cannot. It therefore knows which holds were really decided.
The first run, with a loss planned in every seed, failed 92 of 160 seeds.

| Seeds | Cause | Fixed in |
|---|---|---|
| 12 and most others | A peer asked for a proof from height 0, but required one from the base. No channel reopened | The product |
| 22 | The destination reported a `refund` verdict as refunded while the source still held the money | The product |
| 10 | A proof against a lost head was logged as unreadable history | The product |
| 99, 156 | A delivery that was proposed before the approval and committed after it is ignored | The model, which applied it. The first guess, an ignored head, was not enough |
| 114 | The lost blocks had a time reset, and the checkpoints' time stood still | The runbook and the simulated operator, who repeat it. Nothing detects the omission |
| 106 | A restored replica quarantined itself 0.6 s after the loss. The likely cause is an old leader's message, which the network delays by up to 1 s | The simulator, which now waits 2 s. That changed the seed, so the cause is not confirmed |
| 204 | A rebuild block has the operator's time, and the region's clocks were 9.6 hours behind | The check, which now exempts those blocks |

[check-reviews.md](check-reviews.md) has the review of the last three, which replaced each.

After these changes, `--seeds 200..600 --lose-regions true` passed, with 378 readmissions: 58 losses in a drain, 140
after an earlier one, 242 rebuilt holds, 106 indeterminate holds that the lost blocks had decided, and 2 shortfalls.

With approvals by a random majority, `--seeds 43000..43300 --lose-regions true` passed with 277 readmissions and 28 adoptions. So did
`--seeds 42000..42060 --size 5x2` and `--seeds 42100..42160 --size 4x3`, with 100 readmissions and 86 adoptions.

### After a closure

In half of the runs with a loss, the region first runs from its backup for 2 to 25 s, so that an alarm, both closures and verdicts precede the
readmission. The model executes the peers' side. Of the rolled-back chain it notes only the refunds, none of which may be credited later.

At first 5 of 140 seeds reached a closure, because the backup was usually too recent for a peer to refuse its chain, and 0 of 300 ended a skipped hold.
A skip needs a credit that its source knows only through a third region, so one link is now cut in one direction while holds cross it.
`--seeds 930000..930800 --lose-regions true --change-members false --size 3x1` then passed with 659 readmissions, 182 final outcome batches, 27 verdict
batches, 31 skipped holds that the new epoch ended, and 53 refusals of holds that the rolled-back chain had refunded. Two earlier failures were the
model's: a refusal that its destination reports as refunded by a final head, and a proof with an ending but no decision.

| Removed from the product | What fails |
|---|---|
| `AbandonHolds` | 3 of 120 seeds. On real processes, the refunded transfer becomes `settled` |
| Final outcomes as evidence | About 20 of 120 seeds. On real processes, the peer stops the new epoch with an `invalid_head` |
| The cut's comparison of epochs | On real processes, no checkpoint follows the approval |
| The same in the check of a head's dependencies | On real processes, the two honest regions settle nothing after the approval |

No seed combines a rollback with changes of members, and the rolled-back chain takes no transfer.

## The runbook on 3 x 7

Three regions of 7 replicas with 200 ms round trips, in a debug build, on one 32-core machine that others used too. After 30 s of load, one
region with `backup follow` loses every disk, and the others stay under load. Times are from the loss, and exclude people's decisions. About
3 s of them is the approval's wait for a silent link. They grow with the history, which the request, `readmit` and each restore execute.

In the first table, a script ran the runbook's commands literally against `dev up`, with a copy of the backup for each host and both runs of
`readmit`. Six Python SDK clients sent 2,000 transfers/s per region between Pareto-distributed accounts, passed their reply files as
`--receipts`, and resent as the runbook says. The load average was 15 to 28.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| The region settles locally | 9.5 s | 9.4 s | 10.3 s |
| Every direction has settled | 11.7 s | 11.9 s | 12.7 s |
| `reconcile --require-final` passes, under load | 14.5 s | 14.3 s | 16.0 s |
| Lost, of 60,200 acknowledged transfers | 55 | 54 | 53 |
| Entries in `lost-writes.json` | 55 | 54 | 53 |
| Indeterminate holds, delivered | 4,455 | 4,401 | 4,595 |

In each, no hold was left, all 120 balances equalled the clients' own sums, and `watch` and `replay` had the incident and no finding. So had a
run at a load average of 195, which lost 262 and settled in every direction after 15.7 s, and one with the verdict `refund` and a backup that
was 5 s behind, which lost 3,352 and refunded 4,539. A first run of the latter showed wrong balances, because the script looked for the feed kind
`refunded` instead of `refund`. The first rehearsal printed a line for each lost transfer, which would have hidden a lost freeze; the text now
counts them. No step of the runbook failed.

The repository's drill has 3,000 transfers/s per region, and ran at a load average of 22 to 37:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Every direction has settled | 10.9 s | 10.3 s | 15.9 s |
| `reconcile --require-final` passes | 17.2 s | 16.6 s | 22.6 s |
| Lost transfers | 240 of 93,540 | 100 of 92,040 | 260 of 93,240 |

```sh
cargo test -p zledger --test cluster backup::drill::reference -- --ignored --nocapture
```

## A loss in the reference's drain

`checks/drain-profile/measure_region_loss.py` loses `sg` when 40% of its backlog has drained, with `backup follow` running and the other regions under load.
One run had 3 x 1 replicas, 6 million accounts and the reference's backlog of 6.5 million transfers per region. It used a release build without LTO from before
`region recover`, with its data in memory, at a load average of 130 to 180 on 32 cores.

| Step | Ends after, s | Memory, GiB |
|---|---|---|
| Request and approval | 72 | 0.7 |
| `readmit`, with 1.7 million indeterminate holds | 275 | 1.5 |
| Restore | 322 | 0.9 |
| The region settles locally | 403 | |
| Every direction has settled, behind the rest of the backlog | 496 | |
| `reconcile --require-final` passes | 513 | |

It lost the last 0.23 s of local transfers, had no shortfall, and `watch` had the incident and no finding. The request, `readmit`, the restore and the start each execute
the whole history, so the time grows with the ledger's age, and years of records cannot meet 15 minutes. That needs a backup that starts from a certified state root.
`readmit` mostly waits for its evidence, which one replica of each peer reads from the outage's blocks, serially and idle half of the time. The outbox has the same holds.

## The time of a rebuilt credit

The rebuild repeated all lost decisions first, at the backup's time. A credit then appeared in a statement that had closed
before the transfer was sent. No evidence has a lost decision's time, so each outcome batch now has the time of its last hold,
and is interleaved with the rebuilt holds, which must keep their exact times. Booking at the rebuild's time was simpler, but would
move every lost credit out of the period in which its bank has seen it.
