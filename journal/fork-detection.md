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

`crates/geo/tests/cluster/alarms.rs` has 13 tests on real gateways and state machines. The tests of
faulty regions verify the evidence, and require an alarm in all three regions, with settlement and
checkpoints between the honest two. One offers honest heads and proofs in every arrangement, and
requires that none verifies. The `formats` fuzz target edits such accusations.

## What cannot be fixed here

Writing the two-fork test showed a worse case. While regions 0 and 1 are cut off from each other,
each forms a quorum with one fork, and they commit different checkpoints. Quorums of two in three
intersect in one region, so no rule prevents this; it takes four regions to tolerate one that lies.

Two recoveries were considered and not built. Truncating one chain makes an honest region rewrite
published checkpoints, which is itself a rollback. Treating committed indexes as matching would keep
both chains alive under different roots, and merges cuts that do not reconcile. A test requires that
nothing crashes, all regions raise the alarm, and the honest channel keeps settling. `docs/alarms.md`
lists this with the other limits.
