# Evidence, watching and replay

## Problem

During an outage, a receipt is the only trace of an acknowledged transfer outside its region. A
rewrite must be provable to a third party, and an honest region must never be convictable, although
its replicas lag, restart from old disks and get deposed all the time.

## Proving that a chain lacks a receipt

These options were reasoned about, and only the last was built.

| Option | Why not |
|---|---|
| A certified head below the receipt's height | Every honest region has signed such heads |
| The same with a later block time | It rests on the accused's clock, and a restored region can keep its clock low. Peers use it as an extra, because block times never decrease on one chain |
| Wait until the chain passes the height and differs there | It is sound, and `ContradictedReceipt` is that case. But a region that lost hours may take hours to get there |
| A statement with a random nonce | It convinces the caller, and nobody else: the statement could have been collected before the receipt |
| A nonce from the receipt's header | An empty block's header can be predicted, so the statement could still be earlier |
| **A nonce from a salt and the receipt with its signature, signed after a ReadIndex** | Chosen |

The signature cannot be computed in advance, so the nonce orders the statement after the receipt. The
salt stops a replica from repeating an old answer. The challenge lists many witnesses, so one
statement serves a whole batch, and the same function checks receipts, heads and earlier statements.
`watch`, `verify-receipt` and `export` are all built on it.

A statement has one signature and not a majority's. A certified one would put auditors' nonces into
the log. It would gain little, since a receipt has one signature too, and either way the evidence
shows only that the region as a whole is at fault.

A failed consistency proof is not evidence, because anyone can damage a proof. The route therefore
returns the replica's own root at the old size with a valid proof, and the evidence is that root
differing from the signed one.

## Attribution

- One forked region makes later checks fail in honest ones, so `watch` and `replay` run in stages and
  stop at the first stage that has a finding.
- `replay` first compared checkpoints before channels. A source that refunds a credited transfer then
  shows as a checkpoint that does not conserve money, which names whichever region supplied it.
  Channels now come first and name the source.
- A first version had its own route for alarms, and tried to turn a peer's failed proof into evidence.
  It was removed when alarms became verifiable and appeared in the status.
- For differing checkpoints, `watch` named the region that disagreed with the most others. After a double
  vote that is the honest one. No rule can name the cause from two trees, so the finding now names none.
  Neither does a checkpoint's head with retired keys, nor an alarm whose member sets are unavailable.
- Signatures were checked before the other regions' member sets had arrived, and `replay` checked its
  statements only with the sets in the unsigned manifest. Both accepted a retired key at any height, and
  now verify again at the end. Offline, a verifier cannot know of a later set, so it says which it used.
- A quarantined replica signs nothing, which looked like mere unavailability. Alarms are now read from
  every replica whether or not it signs.

## Replay

The regions could be replayed in causal order, with each hold passed to its destination in memory.
That makes them wait for each other, and memory follows the backlog. Instead each region is replayed
alone, writes what concerns the others to files, and a second phase compares those.

- Decisions are spilled whole. A running hash would save about 36 bytes per transfer, but cannot name
  the transfer that differs, nor handle two exports that end at different points.
- Keys are checked by an external merge sort in runs of 2^20, so their memory does not follow history.
- A recorded head is compared with the recomputed one, and its signatures are verified only if they
  differ. That avoids four signature checks per recorded head. Checkpoints' heads are always verified.
- The export has no file of checkpoints, since the events contain the global log, and replay has to
  derive the checkpoints anyway to recompute heads.
- Regions cannot be exported at one cut without dropping the newest blocks, which matter most during
  an outage. `export` takes two rounds of statements. What a region knew by the first round must be in
  the others' second, or else it is a rollback; later steps are counted as unmatched.
- The saved state is deleted once there is a result. Otherwise a second run on an edited export would
  resume at the end and pass.

## A rollback in another party's export

With each `start_height` of the manifest set to 0, `replay` passed an export in which the others had recorded lost heads of a region, and
named none of them. It now raises `start_height` to the height in the start statement, which the nonce of the region's
statement covers, so that edit gives a `rollback` again. `lowered_start_height_does_not_hide_a_rollback` failed before.

The exporter can also delete the start statements, or take them early. Its export then equals an honest one in which that region was read
first, so no offline check can tell them apart. `replay` now names the highest head of each region that it could not compare;
`heads_above_the_export_of_their_region_are_reported_as_not_verified` failed before. It still exits with 0. Failing instead was not built,
because an honest export under traffic can have such heads too.

## Measurements

A release build on 32 cores with a load average of 90 to 110 from other work, so wall times are noisy.
The history has 3 million accounts, 1.5 million cross-region transfers and 6.06 million events, not
counting the 3 million items of bulk issuances. Three alternating runs of `replay`:

| Hash threads per region | Wall, s | CPU, s | Peak memory, MiB |
|---|---|---|---|
| 1 | 1.97, 2.03, 2.26 | 5.5, 6.5, 6.6 | 451, 447, 409 |
| 2 | 1.67, 1.83, 2.06 | 5.5, 6.6, 5.5 | 431, 479, 463 |
| 4 | 1.67, 3.05, 2.39 | 6.8, 8.2, 6.8 | 555, 592, 607 |

Four threads gain nothing over two, so two is the default. A first run with two, while the cluster was
still up, took 2.52 s and 517 MiB. At three times the goal of 1 million events/s, it was not tuned.

`export` took 1.66 s for 169 MB, and 2.17 s and 2.27 s after 400,000 more transfers. At 28 bytes per
event, of which a transfer's random id is 16, it is not compressed. `verify-receipt` took 8.06 s for
400,000 receipts (275 MB) on one thread, and 8.39 s with the check against the chain.

The effect of an export on settlement latency was not measured, because the machine was too loaded to
show it. It is bounded by design: followers serve it, with at most half of one core each.
