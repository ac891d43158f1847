# Changing replicas and keys

## Problem

The trust root fixed each region's replicas and keys. A dead host could be replaced only by copying
its private keys and its address, and no key could be retired. Three things had to change together:
who votes in Raft, under the [rejoin rule](rejoin.md); whose signatures other regions and auditors
accept; and whom the transports dial and admit.

## The design

A change takes two blocks. The operator's command derives the next *member set*. Each old voter
signs that set when it executes the block. The leader then proposes the endorsed set, in one entry
that also changes the Raft configuration.

| Question | Rejected | Chosen |
|---|---|---|
| When do replicas endorse? | Before the commit, which takes one block: a leader that crashes leaves an endorsed set that never took effect, and the next change looks like a fork | After it. A pending set can never be withdrawn |
| When do the voters change? | With the command: the new group can commit while too few old voters are left to sign, and the region is then unverifiable for good | With the endorsement. It needs the majority that Raft needs anyway |
| How does a verifier find the key? | The chain in each receipt grows without bound. A set number in each signature changes every signed format | By height. Receipts and heads are byte for byte what they were |
| What identifies a host? | Nine reusable slots. The old and the new host of a slot then both exist, so each message, vote and certificate needs a generation too | An index that is never reused. The certificate's name already has it |
| Which certificates do ports accept? | Only known members: a wiped replica knows only the trust root, and would refuse the leader that updates it | All but retired indexes. A dialler announces its address, so that it can be answered |
| How does a restart find the configuration? | A scan of the log from the snapshot grows with the snapshot interval | The hard state names the last committed entry, and only the uncommitted tail is read |
| Where are later sets kept for verification? | A second parameter beside `Genesis` in every verifier | A cache in `Genesis` that only grows, and only by verified sets. The state machine has its own copy and never reads it |

A replica signs a receipt for an old block when a client resends an id, possibly long after the
block's keys are gone. So a key is valid for every height up to its retirement, not only from its
introduction.

Between the two blocks, the leader publishes no head, since nobody could verify it. Clients are not
held up: a receipt may carry the new key, and `GET /v1/member-sets` answers 503 until it verifies.

## Raft's single-member change is unsafe with the rejoin rule

Raft lets the new configuration alone commit its entry, because adjacent majorities intersect. The
rejoin rule lets a wiped member complete a majority of an even group, so the intersection may be
exactly the member that forgot. Remove `d` from `{a, b, c, d}`, commit on `{b, c}`, and wipe `c`: then
`{a, c, d}` elects a leader without the entry. So a configuration entry needs a quorum of the old and
of the new voters, until a member knows that it is committed. That needs no second entry.

Two liveness holes followed, each with a scripted test:

1. A removed leader can have the longer log and never campaign, while the remaining member does not
   know that the removal is committed, and waits for its vote. A member now answers a vote request
   with the position of its last committed configuration.
2. A wiped member decided from its own, initial configuration whether it may vote. The candidate now
   says whether it can use such a vote.

## What the tests found

1. **A head overtook its set.** Sets travel ahead of heads on one ordered lane, which I took to be
   enough. But a gateway can send into a new session before it has handled that session's start, so
   the set went into the old one. Two of 1,000 simulator seeds showed it. Waiting for the peer's first
   cursors explained only one of them: in the other, a paused leader resumed and sent cursors and a
   head at once. A receiver now also waits until it has the sender's own sets up to those cursors.
   Waiting for third regions' sets too was first rejected, since a forked one could then block honest
   links. But a scripted test that loses such a set had a dependency logged as a forgery. The receiver
   now waits for the sets of every region that is not stopped. So a fork must always be found: one
   that lay more than 256 sets behind a cursor was not, and successive cursors now get older sets.
2. **A fork of the keys stopped the honest regions' channel.** Each depended on a head that the
   other could not verify. Such a dependency is now skipped once its region is stopped.
3. **The simulator's operator left the fault model.** Overlapping removals left one voter, whose disk
   was then restored. It now counts every removal that it has asked for.
   That fix also kept every region at two voters or more, and kept a damaged disk apart from a power
   loss. Both were wider than the fault model, which covers one voter without a damaged disk, and both
   faults at once from four voters up. Each seed now has a minimum of 1 to 4 voters, and the quorum
   rule decides which faults a set of that size tolerates. Seeds `0..1200` with `--change-members true`
   passed, with 3,073 commands after both faults and 3,209 to an only voter. Sets of 2 and 3 voters
   now have both faults too, with an operator who attests ([rejoin](rejoin.md#what-the-simulator-found)).
4. **A watcher reported a serving region as unavailable.** It read the member sets from the replica
   that had just signed its statement, and retried there after that replica's removal. On two busy
   cores, 3 of 16 runs of the test that shrinks a region failed. Failing over through the
   whole region fixed that, but spent a short timeout on a paused replica. The watcher now asks all
   replicas that signed in the round at once, and takes the first answer.

## Verification

| Test | Result |
|---|---|
| Consensus driver, random faults and voter changes, seeds 0 to 4,999 | Passed, with 15,948 changes |
| The same suite with the old voters' quorum removed | 6 of 10 tests fail, the randomized one included |
| `zledger-sim --seeds 0..1000 --change-members true` | Passed: 2,842 promotions, 4,156 removals, 9,557 rotations |
| 3 x 7 processes at 3,000 transfers/s per region, 300,000 accounts | `bench` passed, with no failed transfer |

In the last run, rotating all 7 keys of one region took 1.3 s, a leadership transfer 0.4 s, and a
replacement 0.9 s with about 20 s of history. It used the dev profile on a machine with a load average
of 60 on 32 cores, so its latencies say nothing. The reads that `bench` pins to the removed replica
were refused. A learner's catch-up on a large history was not measured.

A rollback to before a rotation, and a fork of the keys, are in [fork-detection.md](fork-detection.md#retired-and-forked-keys).

## Limits

- The exhaustive rejoin model has no configuration changes. The argument above and the tests cover them.
- The simulator never cuts a removed replica off, so only the cluster and transport tests cover the
  refusal of its certificate.

## No removal down to two voters

After a removal from three voters, the pending set needs both of the rest. If one was lost with its key,
the set was never endorsed, and it cannot be withdrawn because it is signed. The leader now refuses that
removal. The rule is not part of execution, where it would need a new protocol version and would add
nothing: only a leader admits a member command, and it never forwards one.

From four voters to three, every majority of the old set contains one of the new. From five to four, or
seven to six, the loss of half of the new set just after the removal still blocks it, but that is the
loss of a majority. A region of one voter must pass through two to grow, so a promotion is not refused.

## How clients follow member sets

Each change produces a *member set*, which a majority of the previous set signs
([formats.md](../docs/formats.md)). A key is valid for the blocks up to the one that retires it,
so old receipts stay valid. Transfer proofs need no key at all.

The audit commands fetch the sets themselves when they call the cluster. To verify receipts offline,
save the sets with them. Any role may read them, and the file needs no protection:

```sh
zledger admin members sg --json > sets.json     # or GET /v1/member-sets
zledger audit verify-receipt replies.json --trust-root trust-root.json --member-sets sets.json
```

A client takes a region's sets only from that region, because the others keep serving those that a restore has lost.
If a restored region replaces a set that a running client knows, the client follows it, provided that a key of the
latest known set endorses the new one. If only retired keys do, or if a retired key signs a receipt, the client reports
the outcome as unknown: it cannot tell that from removed hosts that run on old disks. Restart it after such a restore.
