# Fork detection

## Problem

The gateway raised an alarm on contradicting heads, but a review found six gaps:

1. A failed consistency proof raised an alarm. A third party could not check it, and a damaged proof
   from an honest region would have raised one too.
2. An alarm stayed with the region that found it. The accused region never learned of it.
3. A restored region has also forgotten its global votes and entries, and could vote before any peer
   had looked at its head.
4. If two regions consumed different forks of a third, no cut reconciled and checkpoints stopped.
5. Only the header tree was proven to grow. A region could rewrite a delivered parcel.
6. A certified parcel that the state machine ignores stalled its stream without an alarm.

## Decisions

**Proofs name the prefix's root.** An RFC 6962 proof omits the old root when the old size is a power
of two, so a failed proof cannot be turned into evidence. With the root included, the proof of a
forked region *succeeds*, and shows another root under a signed head. A proof that fails shows
nothing: its head is kept as unproven, and later heads must be proven to extend it. The same proof
covers the two stream trees, and is omitted for a tree that has not grown.

**Alarms are verified, not trusted.** `Alarm::verify` needs only the trust root, so an alarm can be
broadcast, and a faulty region cannot accuse an honest one. Self-detection needed no mechanism of its
own: the accused verifies the alarm like any other region. The alternative, echoing each region's
head back to it, adds a head to every status and finds nothing that the peer does not.

**A session is verified before it carries votes or parcels.** Routes already needed a second status,
which arrives together with the first head, so the limits of the cold start, failover and drain tests
hold unchanged.

**Heads record stopped channels.** Three ways to keep checkpointing after two forks were considered:

| Option | Why not |
|---|---|
| Drop the region's head from the cut | A missing head means an empty region, so a verifier could not tell exclusion from an inconsistent cut |
| Exempt a channel if either side says that it is stopped | A faulty region could credit itself from nowhere and exempt its own channel |
| Put the alarms in each checkpoint | Two heads more in every checkpoint forever, and every caller of `reconcile` changes |

A region is excluded only if a majority of the cut's heads say so, and only if the whole cut fails.
After an ordinary rollback the totals therefore still cover all regions. It costs one byte per
channel in a head.

**The receiver checks what the state machine checks**, with the same functions. It waits for an anchor
whose *counter* covers the parcel, which is the state machine's condition; it used to compare tree
sizes. Evidence against a parcel is that parcel and its predecessor, with a proof narrowed from the
range's, so that an alarm does not put up to 1 MiB into the log.

## Tests

`crates/geo/tests/cluster/alarms.rs` tests this on real gateways and state machines. The tests of
faulty regions verify the evidence, and require an alarm in all three regions, with settlement and
checkpoints between the honest two. One offers honest heads and proofs in every arrangement, and
requires that none verifies. The `formats` fuzz target edits such accusations.

## Diverged checkpoints

Writing the two-fork test showed a worse case. While regions 0 and 1 are cut off from each other,
each forms a quorum with one fork, and they commit different checkpoints. Quorums of two in three
intersect in one region, so no rule prevents this; it takes four regions to tolerate one that lies.


Requiring all three regions prevents it, but ends checkpoints in every outage. Delaying publication
until the third region has seen an entry is the same thing. So divergence is detected and survived.

| Recovery | Verdict |
|---|---|
| Truncate one chain | An honest region would retract published checkpoints, which is itself a rollback |
| Treat committed indexes as matching | Raft stalls if the follower has committed more than the leader stores, and catch-up merges cuts that do not reconcile |
| A new Raft log from index 1, numbered after each region's own chain | One cut gets a different number in each region, which breaks `min_checkpoint` |
| Start over after an alarm and a stall | A region that merely lags would diverge without need |
| **Fill both chains to a common base, on a proven conflict** | Chosen. Nothing is retracted, numbers agree again, and the roots stay different |

Each consensus message carries the sender's base and latest checkpoint. That misses one case: a leader
elected with the faulty vote, whose *uncommitted* entry conflicts with a follower's checkpoint. So a
leader also sends the terms of its uncommitted entries. A base is accepted only after an alarm;
otherwise a faulty region could cause the divergence by claiming one. Above a base a cut must exclude
the stopped region, since each chain holds another fork of it.

The first test of evidence in the faulty region's absence found an ordinary alarm: the receiver's last
256 heads contradicted the other fork. After a leader change only the last head remains, and no counter
need contradict it. The honest region then proves the fork from its own tree of checkpoints.

The test runs 24 pairs of fork lengths from 0 to 30 s, with leader changes during the recovery.

## Channel totals

A head's totals were compared with nothing, so one parcel with another amount failed every later cut.
Detecting that after delivery is too late: the honest region's own head then makes the cut fail, and
it cannot prove to a third region who lied. The gateway therefore adds up each parcel before it
proposes it. Outcomes carry no amounts, so it reads this region's hold parcels again for them. A head
is recorded only if its dependencies supply its amounts, as well as its counts. Cumulative totals in
every parcel would make the evidence portable, at a cost on the execution path; that was not built.

## Retired and forked keys

A region that is rolled back to before a rotation signs with retired keys. Above the rotation's height,
the others dropped those heads as uncertified, and only stopped hearing from it.

| Evidence | Verdict |
|---|---|
| A head with a majority of an earlier set, but not of its own | Unsound. After a growth from 3 to 5 voters, removing one signature from an honest head gives that |
| The same, with at least one retired key | Unsound. One leaked key and an honest head's other signatures give that, and a leak is why keys are rotated |
| **Such a head that also contradicts a known one** | Chosen. It takes a majority's signatures on false content, with which that set could already sign a low head with a late time |

Two cases have no such pair: the peers have the set but no head of the lost blocks, or the replicas have
erased the old keys and sign nothing. There the region accuses itself.

0.1.0 waited until its chain had passed the set's height, since a deposed leader has a lower chain too. An
idle chain grows by four blocks a second, so a rollback of 600 transfers raised no alarm in 60 s. The
proposal itself tells the two cases apart: a deposed leader cannot commit it. The gateway now proposes the
alarm 2 s after it sees the set, and acts on it once it is committed. The delay lets the peers find
portable evidence first. With 7 rotated keys, all three regions had the alarm 4.4 s after the restart.

A rollback of the clocks together with the disks gives heads that look like a deposed leader's. Echoing
the region's highest head, which was rejected above, does find that. It is sent only while a session is
unverified.

The peers adopt such an alarm from a signed admission. The TLS session alone was not enough, because the
holder of the authority's key could then stop a region. An admission is not stored as evidence: "signed by
the latest set" changes with time, and every verifier would need a new format.

A removed replica that leads a rolled-back region got no session, and its region accepted a double spend.
Waiting for another leader has no bound. It now gets a session that carries statuses, member sets and
alarms, and in which its heads are checked. That session never displaces a member's, and its end aborts no
other attempt, so a removed host cannot disturb the link.

After a fork of the keys, each honest region's cuts had a head that the other could not verify, and
checkpoints stopped. Admitting that head unverified would put it into an honest region's checkpoint,
which the auditor would then blame on that region. An entry with such a head of a stopped region now
counts as a divergence, and entries above a base omit stopped regions. A head that an earlier set of the
known chain signed [is admitted](bugs/bug-187-member-change-in-a-stopped-region.md).

## A double vote without evidence

A restore no longer causes this ([backup.md](backup.md#a-forgotten-global-vote)), but a rollback of all disks
by other means can. Votes and acknowledgements are not signed, so to each honest region the case looks
the same as a peer that lies about its log. Accepting a base without an alarm would let that peer split
two connected honest regions, which is impossible now. It needs signed global messages, or a way for one
region to rejoin the others' log alone. Neither was built.

## Which holds of a stopped channel no evidence decides

With protocol version 3 or later active in both regions, the source ends the holds of a stopped channel. It asks the destination about each by its id. The destination sends a *final* head, after which its chain decides no hold. It proves its decisions against that head, and one of its replicas signs the ids that the chain lacks.

| The destination's surviving chain | The hold |
|---|---|
| Credited or refused this transfer | Is released or refunded accordingly, also if a rolled-back source took it again under another sequence number |
| Has no decision on its id | Is refunded with the reason `channel_stopped` |

Holds from the stopped region end once a checkpoint has the destination's alarm, which takes a majority without the stopped region. If no such majority is left, they end once the destination is reachable, unless it was restored or rebooted after its last checkpoint. Holds to the stopped region wait until every other region has recorded the alarm, and until its operator [resumes local writes](../docs/operators/recovery.md), which selects the surviving chain. **Never resume local writes on a second copy of the region that has more credits: their transfers may have been refunded.**

In these cases no evidence decides a hold, and it waits for a [readmission](../docs/operators/readmission.md) or a [verdict](../docs/operators/alarms.md), while later ones end. `zledger reconcile` lists such holds, and the source's leader logs the cause of the first three:

- A checkpoint, or the last head that the source has recorded, decided it, in a block that the destination has lost.
- The destination decided a transfer with the same id and other content, which the source has lost.
- Both regions have lost history, and the destination has no decision on it.
- The destination has lost a change of its members, and no key of the lost set signs its answer or endorses its next set. No hold of the channel ends then.
- The alarm is an `invalid_head`, or the destination never answers. No hold of the channel ends then.

The destination reports a transfer that it refused as `held` until the source has ended all holds that it can, and then as `refunded`. That includes one whose hold the source has lost.

A transfer that had already ended stays so, a cancelled one too, even if the stopped region has lost its debit or credit.

## What leaves no evidence for a third party

- History that no other region saw raises no alarm. Only receipts witness it.
- A region that votes twice without signing two chains of heads leaves no evidence. A region [abstains](../docs/operators/recovery.md) after a restore or a reboot, so that takes a rollback that hides both: of the machines' memory, of the disks together with their runtime markers, or with a false statement of an operator. The global messages between the diverged regions are then dropped with an error in the log, and their checkpoints stop until an alarm names a region. Resuming without one would let any region split the others' chains by claiming a divergence. Settlement continues, `ZledgerCheckpointStale` fires, and `audit watch` reports the differing checkpoints.
- A rollback that a region admits has no evidence for a third party. If its leader has no current key, only the region itself has the alarm.
- A gap in sequence numbers exactly between two ranges raises an alarm that only its finder can check, so other regions do not adopt it.
- So does a wrong channel total, whose proof would be every channel batch since the previous head. Other regions decline to record a head that claims more than its dependencies supplied, and show it to the supplier. That raises the alarm once the region that showed the head has accepted its own chain, and after a restore or reboot once a checkpoint covers it. The others then raise it too, if the accused region's head contradicts the supplier's head that it presents itself. Checkpoints continue. The auditor reports both as an `alarm` finding for which either region may be at fault.

## Heads that retired keys signed

A region that is rolled back to before a change of its members signs with retired keys. Those heads are never recorded, but count as evidence. If a removed replica leads it, that replica gets a session that any current member's session replaces. It carries only evidence, and after the alarm the decisions on the [open holds](../docs/operators/alarms.md) whose ids it names. A head that only removed replicas signed is ignored, because their hosts can start from old disks while the region has lost nothing. Those replicas are told of their removal, and then answer no client.
