# Cancellation and expiry

## Problem

A hold stayed held for the whole outage, even past its deadline, because only the destination decided it.
A hold that never left its region can be refunded safely. The difficulty is to know that: a deposed
leader, or one that has only proposed the heal, can send what the committed state still calls unsent.

## What "unsent" means

The destination accepts a parcel only with a proof under a certified head. So **the channel's tree is the
send limit**. From protocol version 2, a closed parcel goes to the outbox at once, but enters the tree only
at a seal at which the replicated link state allows sending it. Execution cancels a hold only outside the
tree. Both are in the same log, so one of them is first, and no leader can prove a hold before that.

On a connected link, the seal that closes a parcel also adds it, so finality needs no further commit. A
detour and the flush of a slow link raise the same limit, so they need no rule of their own.

A cancelled hold keeps its sequence number and its bytes. Its parcel gets a mask, and the leaf becomes the
hash of the mask and the parcel's hash. The destination refuses the masked holds, and the source skips them.

Only this design was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| A committed send limit that the leader raises before it sends | One more commit in every cross-region transfer |
| A third stream of cancellations, with its root and the limit in the head | It changes every head, the heads' messages and the derived files |
| A leaf of its own for each mask | Leaf indexes no longer equal the outbox's indexes |
| Rewriting the parcels at the heal | The executor reads and writes the whole backlog |
| The existing `Refund` event | Verifiers take it to mean that the resolved cursor has passed the hold |
| A cumulative count of cancellations in the head | It weakens the cut's rule on refunds for ever. The count of unresolved ones returns to 0, and the head to its old bytes |

- **No disk read on the executor.** The request carries the hold's transfer, which the service reads like a
  lookup. Execution trusts that content, and the auditor compares it with the hold.
- **Memory** is about 40 bytes for each unsent parcel of up to 256 holds, and about 100 more for a mask. A seal
  adds at most 4,096 parcels to the tree, so a heal has no long block.
- **Expiry** is a command that the leader's gateway proposes. It keeps each parcel's earliest deadline,
  16 bytes, and has at most 4,096 holds in flight, behind the same pacer as deliveries. A new leader reads the
  unsent parcels again.
- **A restore** can lose the seal that sent a hold. The restored region therefore cancels nothing until the
  destination has accepted a new head of it.

## Model

`crates/geo/tests/models/cancellation.rs` was written first. It has deposed leaders, restarts, a restore, and
a cut or a heal at every step.

| Holds | Faults | States |
|---|---|---|
| 1 | 2 | 315,006 |
| 1 | 3 | 571,418 |
| 2 | 1 | 1,565,073 |

| Removed rule | Steps to the counterexample |
|---|---|
| Execution, not only the leader, checks the tree | 6 |
| Execution checks that the hold is still open | 6 |
| The destination needs a proof under the tree | 8 |
| The destination obeys the mask | 6 |
| The source skips the refusal of a cancelled hold | 7 |
| Masks survive a restart | 6 |
| A restored region waits | 8 |
| It waits for an accepted head, not for a probe | 10 |
| The destination records a head whose tree has the parcel | 11 |
| A cancelled hold is still sent | 6, to a stranded hold |

The ninth rule was missing from the code. A destination recorded a new head only if its old one did not count the
parcel's holds. Now that a head can count more holds than its tree has, it compares the tree's size.

## Simulator

Seeds 1,000,000 to 1,009,999 on 6db0f61, and 1,010,000 to 1,015,999 on f468e41, had 35,358 cancellations and 23,029
expiries. Another 15,009 cancellations lost the race with a seal, and were too late. No seed broke a safety property.
26 failed, none because of a cancellation:

| Seeds | Cause | Result |
|---|---|---|
| 6 | A proof lacked its remote event while a cut link had no detour | They pass with bb4358f |
| 19 | The simulator did not expect the warning of a read during an outage of the archive | They pass with 008dfc9 |
| 1 | A wiped replica waited 60 s for the offer of a snapshot | 31ec41b addresses that wait; the seed was not run again |

## Cost

`cargo run --release -p zledger-state --example measure_cancellation`: 2,048,000 holds over 4,096,000 accounts in
each region. CPU time of execution in ns, best of 10 runs, on a 32-core machine with a load average of 90 to 104.
The worst runs took up to twice as long.

| Cancelled | Hold | Cancellation | Decision | Resolution |
|---|---|---|---|---|
| 0% | 274 | | 158 | 76 |
| 10% | 273 | 298 | 163 | 93 |
| 100% | 275 | 314 | 172 | 69 |

So a tenth of cancellations adds 9% to a drain's execution. Random cancellations split the runs of releases, and
each run is an event: 0.18 for each hold.

2,000,000 holds of one account with one deadline, 2 regions of 3 replicas, dev profile, one run at a load average of 90:
the first expired after 0.3 s and the last after 24.5 s. Sequential local transfers had a p50 of 7.6 ms and a p99 of
37 ms meanwhile, against 5.1 and 19 ms before. After the heal, the expired backlog drained in 7.8 s.

## Stopped channels

Cancellation was written beside the closure of stopped channels (`bug-066`), and neither knew the other. Together
they refunded a hold twice: with three holds of 1 and one cancelled, final outcomes for two left the payer with 10
available and 0 held, instead of 9 and 1. Final outcomes now give a cancelled hold a `Skip`. They may refuse it for any
reason, unlike a stream's outcomes, because the destination of a stopped channel may never have seen the mask. Requiring
the mask's reason would have made the gateway rewrite its verdicts, for no gain. A release of a cancelled hold is ignored.

The reverse order was a second double refund: final outcomes could end a hold of a closed batch outside the tree, which
could then still be cancelled. They now end only holds in the tree, and a stopped channel's signing points add all of
them. The other option, to keep such holds cancellable and check the cursor, would have helped banks while no final head
arrives, but the gateway would have read batches that no tree authenticates.

A cancelled hold that final outcomes pass over keeps its mask and its tally for good, so masks are removed only below the
first unresolved hold. The invariants of a signing point compare that prefix, and no longer the count of resolved holds.

The gateway skips a cancelled hold that the destination has credited, which takes a rollback that the source does not know of.
It first proposed the release. Execution ignored that, and every later hold of the channel stayed open behind it. The closure
also reads the outbox with waiting reads: its binary search cannot resume after a load, and `WouldBlock` stopped the gateway.

`models/closure/cancellation.rs` adds the tree, masks, cancellations and the restore's confirmation to the closure's model. It has
two holds, and a fork of either region. Deposed leaders stay in the first model, because the closure runs only committed commands.

| Faulty region | States |
|---|---|
| The source | 799,989 |
| The destination | 687,564 |
| Both, with a fork of the destination | 76,648 |

| Removed rule | Counterexample | Steps |
|---|---|---|
| A final outcome skips a cancelled hold | The double refund | 8 |
| It also does behind a hold that stays open | A double refund | 14 |
| Final outcomes end only holds in the tree | A double refund | 6 |
| A credit releases no cancelled hold | A release after the refund | 11 |
| A restored region waits | A credit and a refund | 6 |

With forks of both regions, a cancellation can be credited: one chain of the destination confirms the restored source, and
another has decided the lost chain's hold. The model does not cover that double loss.

An expiry is judged by its block's time, like a delivery. With ledger time ahead of the clocks (`bug-055`, `bug-056`), it would
refund holds whose deadline has not passed. The leader now keeps it queued while any of its deadlines is undecidable.

The state digest has only the size and the two ends of the list of unsent batches, and the counts of cancellations.
Every signing point computes it, and 5 million holds have 20,000 hashes. A wrong hash or mask in between changes the head
once its leaf enters the tree.

A hold from before the activation of version 4 could be cancelled but never expired, because only a new hold set
`last_deadline_sequence`. The activation now sets it from the open channel batch. Setting it at earlier versions
would change their snapshots.

## Unproven elections

Only `backup restore` wrote the fence, `SetHeadConfirmed(peer, false)`. A region that restarted from old disks still had its link as
`autonomous`, and expired a hold that the destination had credited before any peer's head could raise the alarm, with every link up.
The payer and the payee both had the money. Such a start is always an election without a proven quorum, so the leader now records the
same fence as the first block after `Resumption::Unconfirmed`. A later leader knows that it is recorded because any block follows the mark.
The elections of a region's creation are exempt, since no block precedes them.

The cost is that a power loss of the whole region during an outage ends cancellation and expiry until the link returns: the region cannot
tell it from a rollback. The other options were rejected by reasoning.

| Option | Why not |
|---|---|
| Wait only for a silence timeout, or the 10 s of the resumption | A cut-off region still pays twice |
| Gate the gateway's expirer in memory | A bank's cancellation takes another path, and a later leader must derive the gate again |
| Fence only the holds from before the election | A bank can resend a transfer that the lost blocks sent, and then cancel it |

A log below version 4 cannot hold the fence. A region that lost blocks at version 3 and then activated version 4
could refund a hold that its destination had credited. Only a race prevented that: the activation must reach every region, and in three runs with
real processes, through a third region, the alarm came first. The first idea was a third place that writes the fence: at the activation, if no
checkpoint covers the last loss. But a cancellation can share the activation's block, releases before 0.3 marked no unproven election, and a
checkpoint does not show that this peer has verified the head. So the activation itself now leaves every channel unconfirmed, as a rule of
execution. The contract is that a channel of an upgraded ledger allows cancellation only after a confirmation. A leader whose head the peer has
already accepted confirms in the next block, even in an outage. The cost falls on a region that changes its leader and activates in one outage.

## A confirmation by a deposed leader

The gateway confirmed a head once the peer's status showed that it had verified it. That is the memory of one gateway. A deposed leader of the peer,
whose view lacks its successor's record of the lost head, verifies the restored chain without fault, and the restored region could then refund a
hold that was credited. The model missed it: its confirmation reads the destination's committed record, which the code did not.
`deposed_leader_of_the_destination_confirms_no_head` reproduces it.

The code now has the model's rule. Each gateway reports the block tree of the peer's head that its committed view has recorded, and a confirmation
needs the report of one of the receiving gateway's own heads. A stale view can report only a record that did commit, and every later record extends it.

| Option | Why not |
|---|---|
| A certified head of the peer that records our head | A head does not list the heads that its region recorded, so this changes every head |
| A checkpoint with our new head | Its quorum need not include the peer |
| A linearizable read from the peer | It is a new call with retries, for a fact that cannot become false |

The cost is one message of about 40 bytes for each recorded head, and up to a second more until a confirmation.

## Limits

- Holds from the 3 s before a link becomes autonomous are in the tree, although none arrived.
- A cancelled hold still crosses the link, and counts toward the outbox's limit until then. It can also be
  the link's oldest hold.
- A proof of `held` cannot exclude a cancellation while the channel has unresolved ones. The verifier reports that.

## Holds from before the activation

Activate it while the links work. Earlier versions cannot record a loss of blocks, so a region cancels and expires no
hold until the destination has accepted a head of its current leader. If that preceded an outage, at most the last 255 holds
from before the activation can be cancelled or expire. The others stay `held` until the link returns.
