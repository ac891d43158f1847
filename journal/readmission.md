# Readmission of a restored region

## Problem

A region that loses every disk comes back from a backup that lacks its last blocks. The others have seen a
later head, so they stop it. In a drill on 0.1.0, 300 was credited but never debited, 70 vanished, and 40
stayed held. That breaks "never neither". [Following the log](backup.md#following-the-log) shortens the lost
suffix to about 0.2 s, but one lost head is enough for the alarm.

## Design

R is the lost region, and its *base* is the backup's last block. R *rolls forward* to exactly what each peer
has consumed. Sequence numbers, parcel indexes and stream trees continue, so the channel protocol is unchanged.

1. **Request.** R's operator writes the next epoch, the base's tree of headers, and an attestation that the
   old replicas have stopped.
2. **Approve.** A majority of the other regions records the request, and the rest [adopt](#a-majoritys-approval) it. That removes its anchor of R, without which no delivery
   takes effect, so its cursors freeze. It also resolves its alarm, and drops its mirror of R.
3. **Rebuild.** `backup readmit` executes the backup, reads each peer's evidence, and plans the *rebuild blocks*.
   It executes them too, and compares counts and amounts with the peers' certified heads.
4. **Restore.** Every host appends the same blocks to the backup's log.
5. **Reopen.** A peer records R's first head of the approved epoch that is proven to extend the base.

| Direction | The backup has | The peer has | The rebuild executes |
|---|---|---|---|
| From R | An open hold | An outcome | The release or refund |
| From R | Nothing | An outcome | The hold again, with its id, and then its ending |
| From R | An open hold in the tree | Nothing | Nothing. No lost block can have cancelled it, so it is delivered later |
| From R | An open hold outside the tree | Nothing | A cancellation, because a lost block may have reported one |
| From R | Nothing | Nothing | Nothing. The bank can resend the id |
| To R | An outcome | An open hold | Nothing. The outcome is sent again |
| To R | Nothing | An applied outcome | That outcome, despite any freeze or deadline |
| To R | Nothing | An open hold, and its return or a lost head that proves its credit | The credit |
| To R | Nothing | Any other open hold in the tree | It is *indeterminate*: a receipt's outcome, or else the operator's verdict |
| To R | Nothing | A hold outside the tree | Nothing. It waits, as in an outage |

- **Ordinary events.** A rebuilt hold is a request, and a rebuilt outcome a decision. The id index, feeds,
  statements, proofs and state roots therefore needed no new case. A `Rebuild` control marks each exception.
- **Heights only rise.** Empty blocks pad R to 1,024 above the highest head that a peer knows. Cuts, checkpoints
  and global consensus keep ordering heads by height. The restore's own entry comes last, so a lost head in a
  checkpoint cannot end R's [abstention](backup.md#a-forgotten-global-vote).
- **Shortfall.** If a lost local transfer funded a credited hold, the rebuild issues what the payer lacks. After
  all credits and refunds it redeems what it can, and lists the rest by transfer. Heads and checkpoints have the
  total. No conservation equation changes, and the gross `issued` and `redeemed` include these amounts.
- **Cost.** A block and a parcel each test one flag. A transfer reaches new code only if it would be rejected.
  This was not timed.

## Options

| Option | Verdict |
|---|---|
| R starts *suspended*, and gateways fetch the evidence (the first design, modelled only) | R could answer reads, and decide holds, at leisure. But it needs a wire protocol, a second cursor and new trees per epoch, an order of heads by epoch in every consumer, and admission of rebuilt ids beside live requests |
| **Plan offline, and write the result into the log** | Chosen. A failed plan changes no chain. The cost is that R stays down until its operator has decided |
| Roll the peers back to the base | Honest regions would retract final credits |
| Deliver or refund unresolved holds silently | The outcome can differ from one that a bank has seen, and nothing would list it |
| Negative balances | They break P3, and each verifier's assumptions |
| A shortfall term in the conservation equation | Every verifier and statement would change. A listed issuance is as visible |
| Execute lost local transfers from receipts | A partial set in an unknown order can overdraw. A resend has the ordinary checks |
| Readmit automatically | A region that rewrites its history on purpose looks the same |

## A majority's approval

The first version needed every other region's operator. Approval has two jobs, which it had merged: it authorizes the new
epoch, and it freezes a peer's cursors so that its evidence is final. Only the first can be left to a majority.

| Option | Verdict |
|---|---|
| Rebuild from a majority's evidence, and settle with the rest later | Rejected. The model finds a credit without a debit. R would let that money be spent again, and accept those ids as new. The absent region's head has decided more than R has sent, so no cut has both, and its other peers could record neither |
| The state machine derives the adoption from `RecordHeads` | Rejected: it changes the meaning of stored events |
| The lost region's operator sends the proof to each absent region | Rejected: a further step, for what the regions already exchange |
| **A leader whose recorded heads show a majority proposes `AdoptReadmission` with those heads** | Chosen. The auditor checks the command alone, and the plan is unchanged |

An operator's approval can cross the adoption, so it then completes the record instead of failing. With up to three regions nothing
is ever adopted. `majority_approval.rs` models two competing requests in 4 to 6 regions, and finds a violation if half suffice, if an
adoption leaves the channel open, or if the plan skips a region.

The approving replica refuses while its link to R is not autonomous, takes a detour, or has a round trip. The recorded mode covers a
new leader without measurements. This adds `silence_timeout_ms` to a recovery only if nobody needs longer to decide. The guard protects
against a mistake; safety does not depend on it, since the model lets the old chain run forever.

## Lost writes

The rebuild lists what it does not repeat, as text in `RecordLostWrites`: a lost head's further issuances, redemptions, holds and time
resets; freezes and suspensions that applied refusals imply; other regions' suspensions; and each receipt's request. Typed records would
have let the auditor recompute the list, at the price of a format for each kind; the receipts and heads are in the chains anyway. Only a
revocation is repeated, because it is irreversible. A partial set of freezes may lack the later unfreeze.

## Faults found

| Fault | Found by | Remedy |
|---|---|---|
| No channel reopened: a peer without an anchor asked for a proof from height 0, and required one from the base | The simulator | The cursor starts at the base |
| A seal closes the parcels of all channels, so it cannot repeat one channel's boundaries | Reading | `CloseParcel`, and no seal before the last hold |
| A control command overtakes queued deliveries, so a new head could cover a parcel of the lost epoch | Reading | An approval empties the leader's queue. No test reaches this |
| An admission of a rollback has no head, and could be replayed for good | Reading | Its signature covers the epoch |
| Checkpoints keep lost heads, which a later backup's verification and a proof took for R's own | Reading | Both skip the heights between the base and the epoch's start |
| A lost rejection leaves a gap in the derived ids of a payment's attempts or returns | Review | See [iso20022.md](iso20022.md) |
| Either verdict refunded a hold whose return was rebuilt, which repaid the payer twice. `deliver` did so after a deadline | Review | A received return, a receipt of one, or a lost head's tallies dictate the credit |
| The auditor skipped a rebuilt return of a lost credit, so it would not have seen that | Reading | It pairs the return with the rebuilt credit |
| The auditor reported an excess when a rebuild held a return before it refunded an earlier one | Reading, and the promise check | It compares the total after the rebuild |
| A backup from a rolled-back disk was readmitted, and the auditor then reported a fork below the base for good | A test on real processes | The plan compares the peers' last recorded heads below the base, and `--last-height` shortens the backup |
| A report counted a checkpoint with a lost head as covering it, and so showed totals without the shortfall | The SDK's test | Such a head covers nothing |
| The runbook had banks resend rejected and cancelled transfers, which could then settle | The promise check | Only `settled` and `held` ones |
| A ledger of one region accepted a request that no auditor would accept | Reading | It is refused |

## Model

`crates/geo/tests/models/readmission.rs` has R, one peer, ordered cursors and two holds in each direction, with
cancellations, refusals, a local funding and resends. The backup is taken at any step, and the old chain runs
forever. It has 1,842,744 states, and took 26 s on two threads of a busy machine.

| Removed rule | Violation |
|---|---|
| A closed channel accepts nothing; a reopened one checks the epoch (2 variants) | Credited and refunded |
| Lost holds are repeated | Money appears, and the channel cannot drain |
| Applied outcomes are repeated | The ends disagree |
| The shortfall is counted | Money appears |
| Holds outside the tree are cancelled | A reported cancellation is reversed |
| Indeterminate holds get a recorded verdict | A lost outcome is reversed silently |

It does not cover parcel boundaries, several peers or currencies, competing requests, a second loss, mirrors or
global consensus. The model of the first design is in the history of the same file.

## Limits

- The plan refuses a backup that lacks a member set of R which a peer has, or whose channels contradict a peer's.
  A rolled-back region needs a backup from before its rollback. A fork that no peer has recorded below the base passes.
- An approval is refused after [diverged checkpoints](fork-detection.md).
- A peer reopens on its own record. That all have one is checked by the plan, and not by the peer.
- An operator's credential is valid in every region that has not revoked it, so the ledger does not know whose operator approves.
- The evidence comes from single replicas over TLS. Certified heads confirm its counts and amounts, but not its
  accounts and ids.
- One verdict covers all indeterminate holds without a receipt, and the plan keeps them all in memory.

## After a closure

The first design assumed that a stopped channel's holds stay open. Since protocol version 3 they [end by final heads](bug-066-holds-after-alarm.md),
outside the outcome stream. The rolled-back chain refunds its own holds, and the peer records nothing of that. A readmission from the backup found
such a hold open and delivered it: the bank was told `refunded`, and the payee was credited. `models/readmission/closure.rs` adds the rolled-back
chain, both closures and verdicts to the model, with cancellations, and finds that payment.

| Rule | Without it, the model finds |
|---|---|
| After an alarm, the peers refuse every hold in the backup's tree that they have not decided (`AbandonHolds`) | A refunded hold is credited |
| The peer's final outcomes and verdicts dictate the rebuild's decisions | The ends disagree, and money appears |
| A backup whose decision contradicts one is refused | The ends disagree |
| The peer takes the new epoch's outcome batches from its old stream position (`DeliverLateOutcomes`) | The channel cannot drain, and a skipped hold stays open |
| Those batches pass over the holds that have ended | A hold is refunded twice |

| Option | Verdict |
|---|---|
| Refuse an approval once a channel has closure state | The interim rule. It covered one side, and excluded every rolled-back region whose operator had resumed writes |
| The rebuild cancels the undecided holds | Their leaves are in the tree, so no mask can be added |
| Always abandon them | A loss without an alarm would refund transfers that only need delivery |
| The request carries the counts | An adoption has no request. The new epoch's head has them, and is certified |
| The peer stores its stream position at the first final outcome | A closure under version 3 has none. The batch's index is enough against duplicates |
| The peer skips the batches below its cursor | Its copy of the stream serves proofs, and is the evidence of the next readmission |
| The head keeps `is_stopped` until the channel reopens | A stale flag would count as the third region's alarm in a later closure. The cut compares epochs instead |

The last row solves a problem that the model has no checkpoints to show. An approval clears the alarm, but the approver has ended holds that the
lost region's old head has not decided. No cut was valid until the rebuild, and the third region refused the approver's heads.

For a recovery that starts from any host's log, the plan needs only a ledger at the base and each peer's evidence.

A parcel's leaf covers the time of each hold, so the plan repeats each run of equal times in a block of its own. Where a time decreases, a lost
block had a time reset, and `RebuildStep::ResetTime` repeats it. An alarm records an empty list of debited banks in place of the stopped region's
answer. The first head of the new epoch removes it, not the approval, which would have made the peers' ISO 20022 payments wait during the rebuild.

## Refusals after the approval, and a repeated plan

**A refusal after the approval.** A backup from before a member change passed the request and the approval, and only `readmit` refused it. The
approval had retired the old epoch, so a restore with a rollback raised no alarm in the peers, and their holds took no verdict. The request now
compares the member sets, the peers' epochs, the recorded heads at the backup's heights and the backup's own closure state. For the heads, a peer
serves `EvidenceQuery::Blocks` without an approval. `readmit` still makes every comparison, because the records can grow until the approval.

**A repeated plan.** Two runs of `readmit` gave different blocks, and a region whose hosts had both committed nothing. `rebuild-plan.json` now
records the inputs, and a repetition reuses the blocks, so only the restore's own entry differs, as after a repeated `backup check`. Other inputs
are refused. Letting a leader replace a whole rebuild was not tried: it changes the rules that protect committed entries from a restore.

The first version of these tests moved two assertions from `readmit` to the request, which left `readmit`'s own comparisons untested. They now
write a request by hand too, and assert both refusals.

## A declared loss

Earlier checks only narrowed the case: a backup can be destroyed after the approval, and a region without any backup never got an alarm either.
Both left holds open for good, because a verdict needs an alarm.

| Option | Verdict |
|---|---|
| Accept a verdict on a closed channel | Unsound. `readmit` may have read the evidence already, and its epoch credits the refunded hold. The model's variant `NoRetirement` finds it |
| The verdict itself retires the epoch | A third region without open holds has no verdict to give, yet must stop the region before it accepts the source's heads. It also misses the region without a backup |
| Withdraw the approval, and return to the old epoch | The peer has dropped its recorded head, and the new epoch may run |
| **`DeclareLoss` records an alarm of the kind `lost`** | Chosen. Verdicts, checkpoints and the next readmission already handle an alarm, and a higher epoch resolves it |

No region adopts the declaration, since it has no evidence. A verdict already waits until all other regions have stopped the destination, so
one region that has reopened the channel blocks it. A retired epoch is above every known head, and so would never notice by itself: in the first
design it started, and its payees could spend refunded credits. Each declaring region therefore sends it a signed `LossDeclaration`, and it stops
once all regions without an alarm have. One region's word must not stop another's local writes.

## Two regions that are lost together

| Option | Verdict |
|---|---|
| Plan both rebuilds from both backups | Each needs certified heads of the other that cover its deliveries, and a backup cannot sign |
| Cut both backups to a common checkpoint | It loses more, in an outage hours |
| **Rebuild one without the other, and keep their channels stopped** | Chosen. The first is then an ordinary peer of the second |

The second backup must have consumed nothing that the first has lost. One of the two orders always satisfies that: if each had recorded a head above
the other's end, each would have been taken after the other. The same holds for a checkpoint that only the two had committed.

The first rebuild cancels its holds outside the tree and declares the loss. The second approves the readmissions that its backup lacks, which also
lifts the old refusal of such a backup. A lost head of the second proves no credit, because its tallies can include holds that the first has lost.
With three regions, one survivor is no majority of the others. The ledger lets it approve, and the auditor excuses the loss only once the second
rebuild has added its approval. Checkpoints in between are valid if the approving heads have stopped every other region.

| Fault | Found by |
|---|---|
| `Complete` and `DecideHolds` wrote to the last record, which was now the other region's approval. The auditor's rules had the same assumption | The watcher, on real processes |
| The auditor rejected every checkpoint between the two rebuilds. The wrong guess was that the restored region's abstention allows none | The same |
| A rebuild recorded a peer's member set that was above its certified head. The new epoch sent it to that peer, whose gateway was 1.2 s behind its executor, and raised a rollback alarm about itself. This needed only one lost region | Seed 13200098 with `--size 3x1 --lose-regions true` |
