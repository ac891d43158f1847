# The batch as the unit of a drain

## Problem

The reference drain of 3cea187 takes about 20 s at a p99 ratio of 1.8. It must take 10 s, and should take 6. This design
[did not achieve that](drain-time.md#after-the-redesign).
[drain-time.md](drain-time.md) shows that a faster pacer only raises the ratio, so the work must shrink. A drained
transfer is one credit and one release on each of seven replicas. These are a follower's costs before this design.

| Work | Where | CPU, ns | Written, B | Read, B |
|---|---|---|---|---|
| Receive, hash and log the hold | Node and log | 365 | 30 | |
| Decode it, and hash its event and one node | Executor | About 200 | | |
| Credit it, release its hold, digest both rows, insert its id | Executor | About 300 | | |
| Read, verify and decode the outbox | Reader and executor | About 100 | | 33 |
| Flush the id index; the mirror; results, padding and the live load | Background | 260 | 15; 8 | |
| **All** | | **1,230** | **53** | **33** |

The leader takes 2,260 ns. The totals of each thread and the bytes are measured, on the build before the merge. The division of
the executor's 600 ns is estimated from [drain-cost.md](drain-cost.md). In a probe of the shared device, a byte read disturbed a commit
about three times as much as a byte written, so the *device cost* below is 0.16 x written + 0.45 x read: 23.3.

## The design

The first plan changed everything from the source on: batches of 4,096 in columns, a header as the channel's leaf, one event
per batch, an offset in each credit's position, and release plans in every replica's memory. Reading the consumers led to a
smaller one, by three observations.

- **The log is not a public format.** Only events, heads and the channels' leaves are hashed. A command can carry columns or
  sums, and no auditor, verifier or SDK sees them.
- **Each leader already reads what its followers need.** The destination's must hash every transfer, whoever built the tree.
  The source's decodes every hold again, to compare the outcomes with the destination's totals.
- **The cost of an event is its hashing, not its existence.** A view that borrows from the batch is nearly free.

So the source, its batches of 256, its leaves, its masks and the WAN stay as they are. From version 4, the leaders prepare two
commands, for backlogs only.

**`DeliverPlannedOutcomes`** has a `ReleasePlan`: the sum and count of each payer's credited holds, the refused transfers, and
the location of the next hold. No follower reads its outbox. Execution checks the plan against the balances first, and reads the
outbox if that fails.

**`DeliverPackedHolds`** has the batch in bit-packed columns, and the root of a tree of its transfers. Its decisions keep their
indexes in the block, and **all share one leaf**: the hash of a `DecisionBatch` with the first index and sequence number, that root,
the refusals, and the hash of the columns. A run of equal leaves costs at most three hashes per level. Evidence for a decision adds
a `BatchProof`, with a path in the transfers' tree. It reveals the batch's size and its refusals' offsets and reasons, as an
`OutcomeProof` does, and no other transfer.

Events, positions and `events.size` are therefore unchanged, and so are the id index, feeds, statements, listings, flows, returns
and cursors. Only code that hashes an event changes.

**The id index** keeps a drain's keys in memory, and writes them afterwards. That needs no format.

### Why the result equals sequential execution

| Case | Reason |
|---|---|
| Refusals and deadlines | Each hold is still decided at execution, in order, by its block's time. The root covers the transfers, and not their outcomes |
| Cancellation and expiry | They end before a batch enters its tree, and both commands are made only afterwards. Nothing prepared earlier can become stale. The destination's mask is packed with the batch |
| A cancelled hold's refusal | The plan lists it as refused, and execution's own mask turns it into a skip. The plan never decides on a refund |
| A deposed leader | A plan is a function of committed holds and certified outcomes, and applies only at the cursor |
| A stopped channel | Final outcomes keep the outbox path, which can start inside any batch |
| Returns | They are transfers with a reference, which names a position that has not changed |
| A backlog of release 0.3 | Its outbox has the same batches, so it takes the new path once version 4 is active |

### What followers trust

They already execute the leader's holds without their proof. They now also take its plan, and its root of the transfers. Each
replica [compares the plan](#detecting-a-wrong-plan) with its outbox afterwards, and the auditor checks the root. A wrong root moves no money wrongly, because each replica executes and hashes the columns itself. It makes
that batch's receipts unavailable, and must not quarantine a replica, since all have the same block.

### Payment details

Up to 4 KiB per transfer fit without another design. Each hashed form of a transfer has their salted digest. The columns get a
last section with one compressed frame, which only the opaque hash of the columns covers, so no verifier and no replicated rule
depends on a compressor. The source closes a batch at 256 KiB of uncompressed details. A plan has no details.

## Measurements

`measure_packing`, an example of `zledger-types`: 2,000 batches of 256, the lower quartile, and the range of three runs. A release
build ran on a Xeon with SHA-NI at a load average of 220, so the paired ratios count more than the times. *Uniform* has 14-digit accounts and a time for each hold.

| Per transfer | Reference, plain | Reference, new | Uniform, plain | Uniform, new |
|---|---|---|---|---|
| A hold in the log, B | 29.4 | **23.3** | 41.0 | **31.7** |
| A plan in the log at 1% refunds; at 30%, B | | 4.9; 12.8 | | 8.6; 17.9 |
| Read from the outbox by a follower, B | 29.4 | **0** | 41.0 | **0** |
| Every replica: decode the holds, ns | 16 | 41-44 | 22-23 | 39-40 |
| Every replica: the events' tree | 208-212 | **27** | 208-216 | **33-34** |
| Every replica: hash and decode the outbox, or decode the plan | 36 | 12-13 | 50-52 | 11 |
| The leader: encode; or pack and encode | 33 | 84-87 | 43-44 | 99-100 |
| The leader: the transfers' tree | | 188-191 | | 191-193 |
| The leader: build and encode the plan | | 46-49 | | 51-53 |

A wrong guess: columns were expected to decode faster than rows. Their first decoder is slower, so their gain is the bytes.

## Steps

Each works without the later ones. The gains were calculated from the figures above, before any drain ran.

| Step | Format | Written; read, B | Device cost | A follower's CPU, ns |
|---|---|---|---|---|
| Before | | 53; 33 | 23.3 | 1,230 |
| A. Release plans | Log | 58; 5 | 11.5 | -100 |
| B. Postponed id index | None | 43; 5 | 9.1 | -100 |
| C. Tallies by batch, and cheaper signing points | None | | | -100 |
| D. Packed holds | Log | 37; 5 | 8.2 | 0 to +25 |
| E. Shared leaves | Public | | | -180 |
| F. One budget for the deferred work | None | | | After the drain |

That is a third of the device cost, but still about 750 ns, half of which is the node's and the log's. So these steps were expected to give
10 s, with cheaper rounds needed for 6 s. The log gets 28 B per transfer, which puts the limit at 3.8 s instead of 3.6.

**That was wrong.** With every step but E, [the reference took 24 to 34 s](drain-time.md#with-release-plans-and-packed-holds). A follower wrote 45 B and read 1,
which is the calculated device cost, so that cost does not predict the drain's time.

## Step A: release plans

`drain-cost.toml` with dev builds, old and new at the same time, three times. The threshold leaves the last 50,000 of its 600,000 holds unplanned.

| Per transfer | Before | With plans |
|---|---|---|
| A follower reads in the drain, B | 31.4, 31.8, 29.8 | **8.7, 10.8, 4.1** |
| It writes | 86.1, 84.4, 83.4 | 91.3, 89.1, 88.7 |
| It reads in the 12 s afterwards | 57.5, 56.6, 60.1 | 83.3, 85.6, 88.4 |
| Its executor and readers, ns | 1,184, 1,466, 1,454 | 1,036, 1,322, 1,322 |
| All its threads in those 12 s, ns | 2,399, 2,383, 2,570 | 2,494, 2,505, 2,672 |
| The leader reads in the drain, B | 32.8, 33.6, 32.9 | 35.7, 35.8, 32.8 |
| Its gateway, ns | 776, 973, 899 | 816, 991, 998 |

The unplanned tail explains 2.6 B of a follower's reads; the rest varies by region and run, and was not traced. The leader reads about one outbox from the
device, so its second read is cached. The drain took as long as before, because the pacer limits it. No latency was measured.

In `measure_drain`, a release build with uniform payers and an outbox in memory that hashes nothing, a release took 117, 130 and 195 ns before.
It takes 91, 91 and 138 with a plan, plus 7 to 13 to decode it. Without one it takes 135, 145 and 222, because execution now derives a plan from the
outbox and applies that. The old loop would save those 15 to 27 ns, but it is a second implementation, and it cannot refuse before its first change.

That refusal is needed. The design assumed that a rejected plan could always fall back to the outbox. But after a wrong plan has released another payer's money,
the outbox's own hold is no longer covered, and the old loop panicked on every replica. Such outcomes are now ignored.

The same panic remained on a stopped channel: final outcomes behind a skipped hold kept the old loop, and a verdict and a readmission's outcomes assumed that their holds end.
All three now end holds through the plan's check, and refuse a hold batch index that a wrong plan has set too high. The uncovered holds stay open; nothing repairs them.

The planned threshold of 1,024 unresolved holds would have covered live traffic, which has a round trip's worth in transit, and reads them from the page cache.

### Detecting a wrong plan

A release event has only sequence numbers, and a head only totals. So a plan that moves an amount between two payers of one currency changes no hash that an auditor
recomputes, until a later event depends on those balances. The replicas must find it.

| Option | Result |
|---|---|
| The scrub compares the log's plans with the outbox | A pass takes up to five days, and the next snapshot discards those holds |
| The activity indexer compares them with the blocks' holds | No further read today, but it cannot check the next hold's location, and step F removes those reads |
| A cursor in a file, which limits the discard | A start also discards, so the file would need a sync before each snapshot |
| **The executor queues a digest of each plan, and a snapshot waits for their comparison** | Chosen. No stored cursor: a restart executes again whatever was not compared |

So the outbox's reads have moved behind the drain, into the background budget, and are not saved. At 8 MiB/s, the reference's 200 MB delay the next snapshot by about 25 s.
A snapshot that is overdue during a drain forces the comparison, and its reads, at once.

**No fault of the model gives a wrong plan, so none is undone.** A corrupt, stale or foreign outbox fails its proof against the root in memory
(`corrupt_outbox_stops_the_gateway_before_it_proposes_outcomes`), a deposed leader's plan is right or not at the cursor, and the log has checksums. What remains is a leader
that computes wrongly. It can as well change a request's amount, which Raft also commits, so the guarantees name that fault once, for all proposals. A command that
corrects `held` was rejected: a wrong refund may have been spent, and an operator's way to set balances is a larger risk than the one it repairs.

## Step B: postponed flushes

In a drain, the maintainer groups a full memtable's pairs by key range, adds a run's Bloom filter, and writes nothing. Eight such tables later become one run, so
their first merge is saved too. A release build on a busy machine, with a disk in memory and uniform keys; the range of three runs:

| Per key | 25 tables, flushed | Postponed | 55 tables, flushed | Postponed |
|---|---|---|---|---|
| Maintainer in the drain, ns | 81-91 | **25-32** | 63-99 | **31-32** |
| Maintainer afterwards, with the merges, ns | 55-75 | 45-66 | 48-73 | 62-68 |
| Lookup of a new id, ns | 660-1,170 | 710-880 | 1,610-3,050 | 2,320-2,520 |

A table takes 17.6 B per key, so the reference drain adds about 115 MB to a replica. An insert took 6 to 13 ns either way, so prefetching the memtable's
heads was not built. Neither was reusing memtables, since the allocator keeps their pages. A plain credit now skips the search for payment keys, which was not
measured by itself. A snapshot that is far overdue still flushes in the drain: with 500,000 accounts that happened after 3.75 million deliveries.

## Step C: credits, lookups and signing points

`measure_delivery`, an example of `zledger-state`, in a release build: 18 million accounts, three currencies, packed holds, plans, and a signing
point after 30,720 deliveries. At a load average of 100, one binary's times varied by 60% between simultaneous processes, which hid every gain. So a
temporary switch changed the variant at each signing point, within one process. Each figure is the median of one run, in ns per transfer, for execution
plus signing point, without decoding and the events' tree. Only figures of one column and one table are comparable.

| Each row adds to the previous one | Credit, skewed | Release, skewed | Credit, uniform | Release, uniform |
|---|---|---|---|---|
| Before, with the library's SipHash called in groups of 32 | 112 + 18 | 88 + 23 | 122 + 40 | 154 + 54 |
| An inlined SipHash of 32 bytes, which other CPUs run | 111 + 16 | 85 + 20 | 115 + 36 | 136 + 48 |
| In the lanes of AVX2 | 104 + 11 | 79 + 14 | 109 + 27 | 133 + 29 |
| In those of AVX-512 | 101 + 10 | 77 + 11 | 104 + 21 | 132 + 24 |
| Tallies by currency, and outcomes by runs | 79 + 10 | 76 + 11 | 84 + 20 | 126 + 29 |
| **A lookup takes the minimum of 8 slots, instead of probing** | 74 + 10 | 68 + 11 | 72 + 21 | 119 + 31 |
| One sum for each distinct payee; reverted | 68 + 9 | 68 + 11 | 77 + 21 | 120 + 30 |

| Another run; execution only | Credit, skewed | Release, skewed | Credit, uniform | Release, uniform |
|---|---|---|---|---|
| The bold row above | 50 | 98 | 78 | 116 |
| `Accounts::modify` inlined | 50 | 96 | 79 | 113 |
| Without a branch on a row's first change | 43 | 92 | 82 | 114 |
| **One comparison for an open account** | 40 | 92 | 77 | 116 |

With the reference's skew, a credit and a release together save about 85 ns of 240. The goal of 60 ns each was reached only by credits, in the quieter runs.
The remaining profile is flat. For both together, in a run that totalled 182 ns before the second table's changes: 24 ns to hash the ids and issue the slots'
prefetches, 19 to compare slots, 10 to verify ids, 29 in `modify`, 25 for a plan's checks, 24 for a credit's, 16 in the signing point's pass, and 10 for SipHash.

- The commit "Credit one sum for each distinct payee" has the sums, and the next one reverts it.
- The plan had a second loop for batches near the supply cap. Keeping the supply in each currency's tallies needs none.
- A cheaper digest from version 4 on, such as XXH3, was not built. It could save at most those 10 ns, needs both sums until the activation, and makes
  it easier to edit a snapshot without changing its digest. The lanes keep the value, so they also serve version 3 and the loading of a snapshot. They cost two
  `unsafe` calls, and a test compares them with the library.

### The mirror's deltas

The largest cost of a signing point was on the mirror's thread. A transfer changes 0.87 accounts with the reference's skew, and each takes 57 ns to sort and 29 to encode.

| Option, for 14,000 accounts | Result |
|---|---|
| An unstable sort; sorting pairs of id and index | 45 and 51 ns instead of 57. Not kept: coalescing needs the stable sort |
| Encoding into a slice instead of a `Vec` | 28 ns instead of 29 |
| Followers drop a drain's changes | Not built. Every change of leader in or soon after a drain would need a scan |
| **Followers queue them, and encode what remains after the drain, or when they lead** | Chosen. With three regions it takes up to 48 MiB, which covers about as many changes as the buffer of deltas |

The queue holds 1.5 million accounts, and the reference changes about 11 million, so a follower avoids about 85% of this work, by calculation. A shorter drain only postpones it.

## Step E: the verifiers

The Go verifier, the Python SDK and the promise checker each got one function from events to leaves, and `batches.json` has the
vectors. Editing a valid receipt cannot test the rules about a batch's form, since any edit also changes the leaf. So some vectors
have a malformed batch that a replica did sign. We removed each of eight checks in each verifier: 22 removals failed a vector. The other
two are Go's `offset <= index` and `offset <= sequence`, without which the subtraction wraps and yields another leaf.

Three correct replies had been refused because a decoder lacked a variant, the last one a refusal with `channel_stopped`. The SDK's test
of its reasons had a list of those that "occur in no receipt", and a readmission made that list wrong. A list of samples behind an exhaustive
`match` would have covered each enum, but not each position. The samples of the released formats already walk the types' `Deserialize`,
so `variants.json` publishes those. The Go verifier must decode all. The two Python decoders must decode each event
that they do not exclude by name, and may exclude no reason or reference. At its first run, the file showed that the Go verifier refused an alarm
whose proof is about the tree of checkpoints. The promise checker also could not read a head after a readmission.

Replicas now write shared leaves. [drain-cost.md](drain-cost.md#the-profile-of-real-replicas) has their gain.

## Step D: packed holds

`drain-cost.toml` with dev builds of one commit, with and without the packer and the prefetch of plans, at the same time, three times.

| Per transfer | Without | With |
|---|---|---|
| A follower writes, B | 38.5, 39.0, 41.1 | **29.7, 30.4, 30.1** |
| The leader sends to its peers, B | 37.5, 36.9, 37.1 | **25.9, 26.3, 25.7** |
| The leader's gateway, ns | 603, 621, 566 | **436, 510, 469** |
| Its packers, ns | | 175, 206, 213 |
| A follower's executor, ns | 751, 818, 729 | 707, 821, 710 |
| The drain, s | 2.5, 2.3, 1.9 | 2.7, 2.3, 1.6 |

The gain is bytes, and a fifth of the gateway's thread. The leader's total CPU time is unchanged, and this small drain is no faster. Packing and the prefetch of plans
were not measured separately, and neither were packing on the gateway's thread or latency. The threads matter more once they also hash the transfers' tree, at 190 ns a hold.

One queue orders all proposals, and not one for each peer: a record of heads can serve several peers' batches. A proposal waits only for jobs that the gateway's thread
would otherwise have run before it. The threshold is that of the prefetch, since both separate a backlog from live traffic.

**The decoder.** `measure_packing` in a release build, the best of three to five runs at a load average of over 100, where the worst took nearly twice as long. Rows take 16 and 23 ns.

| Decoder | Reference, ns | Uniform, ns |
|---|---|---|
| The first | 40 | 39 |
| Collecting iterators without early exits, and 8-byte loads | 40 | 40 |
| Plain loops over slices, flags as bitmaps, two passes for repeats | 29 | 32 |
| **The same, without the stall below** | **24** | **26** |

The allocations, the first suspect, were about 5% of the profile. The closures were slow because they kept their captures in memory, and multiplied with overflow checks. Then 23% was one
instruction: the undefined payload of `deadline_ms: None` was copied with the id through the stack, and that load stalled. Filling the ids afterwards, or filling placeholders, kept the stall.
Pushing `Some(0)` and clearing it removed it. Columns still cost 8 ns more than rows for the reference. Unpacking takes a quarter of their time, and a loop for each width is untried.

## Step F: the work after a drain

The counters are from 2 x 3 replicas of a dev build on a busy machine, with 2 million accounts and holds each way and a light live load, sampled by thread
every 2 s. There was one run each. The later build also has release plans and the faster pacer, so its drain took 13 s instead of 79. The figures are sums over the six replicas.

| Seconds after the drain | Maintenance before: CPU, s; written; read, MB | With the ramp | Mirror's writes before, MB | With the ramp |
|---|---|---|---|---|
| In the drain | 1.9; 156; 14 | 1.5; 40; 37 | 118 | 5 |
| 0 to 10 | 3.6; 112; 107 | **0.7; 50; 21** | 163 | 130 |
| 10 to 20 | 3.4; 63; 117 | 2.7; 88; 170 | 147 | 159 |
| 20 to 30 | 2.6; 47; 93 | 2.1; 60; 47 | 0 | 126 |
| 30 to 40 | 3.9; 34; 143 | 1.5; 10; 44 | 0 | 0 |

**No latency was measured,** because the machine was too noisy, and the counters do not show which work raised the ratio.
[Later runs](drain-time.md#with-release-plans-and-packed-holds) have the ratio after the reference drain, with all steps together.

- **Two ramps, not one.** At the reference size a snapshot needs about 335 MB of the budget, or 40 s: 85 for the flushes, 200 for the plans and about 50 for itself. A restart executes the
  drain again until then. So that work goes first and has the whole budget after 16 s, and the last follower should finish after about 58 s. That is calculated. All other work takes 180 s.
- **The mirror is as large as maintenance,** which was not expected. Remote reads wait for its scans and pulls, so only its large merges follow the ramp.
- **The 37 MB read in the drain** came in its first seconds, before the link was `Reconciling`: a large backlog flows during the hold-down. Maintenance now yields to that as well.
  In later runs it read 0 to 2 MB until a snapshot was overdue.
- **A wrong guess:** the log's reserve is not filled again after a drain.
- **Remote reads were current only after 16 to 27 s** (18 s before, when pulls advanced during the slow drain). These changes fit in the origin's buffer, and a pull takes one delta
  per round trip. The reference's changes exceed the buffer, and are scanned. Not built: a scan instead of a long chain of pulls, which a flapping link might never complete. [The replies now grow](mirrors.md#a-long-chain-of-pulls).

### The first feed read

The reader indexes the drain itself. It did so on an HTTP thread, which may share a core with the commit path. Its steps after the first now run at low priority; that was not measured.

The indexer also verified the outage's blocks a second time, to count each bank's releases. It now reads a backlog's holds from the outbox, as far as that has them. In one pair of simultaneous runs
as above, with 500,000 accounts, the leader read 39 B per transfer instead of 65, and its short-lived threads took 3,410 ns instead of 3,810. **The feed's delay stayed at 8.3 and 8.5 s,** so
the guess that this scan was half of the time was wrong. The rest was not profiled. The second build also had packed holds.

Taking the counts from the release plans was rejected. No hash covers a stored plan, and a wrong one would misnumber a bank's feed for good.

### The feed's profile

On a quiet machine, one bank's feed took 21 s after the reference drain, and cost its replica 4,600 ns and 60 B of reads per transfer. In a profile of a dev build, hashing and
encoding events were about half of the reader's time: each of the drain's blocks was verified by the indexer and again by the feed, and the outage's blocks by the feed.

The roofline, calculated from the codecs' figures above, is about 400 ns and 28 B: two passes over the log at 50 ns, two over the outbox at 40, 100 for the postings and the flows, and
140 to render one transfer in 14 twice. The indexer's serial part is about 200 ns, or 1.3 s at the reference size.

The figures below are from 2 x 1 replicas of a dev build with 1.2 million holds each way and no live load. One binary had a temporary switch for each change. They are samples of CPU time from the
drain's end, in ns per transfer. The load average was 70 to 250, so the delays are weak evidence.

| Each row adds to the previous one | Threads of low priority | HTTP threads | The feed's delay, s |
|---|---|---|---|
| Before | 1,419, 1,317, 1,554 | 284, 311, 336 | 6.6, 5.3, 2.8 |
| A digest of each executed block replaces the hashes of its events | **883** | 297 | 3.7 |
| The feed takes released holds from the outbox, 8 batches in one read and proof | 913 | 261 | 3.7 |
| A large page's first indexing step also has low priority | 1,035, 1,040, 1,040 | **141, 128, 289** | 5.9, 1.6, 1.5 |

- **The digest** saves about 30%. It should cost each executor about 20 ns in the drain, which the noise hid: 733 to 815 ns without it, and 705 to 819 with it. Taking it at the
  indexer's first read would spare the executor, but leave the serial pass as slow as before.
- **The outbox** gained no CPU time once the digests existed. It should save the leader the outage's 30 B, since it has just read its outbox. That is not confirmed: the replicas read 11 to 15 B after
  these drains before, and 8 to 18 B with all changes.
- **The priority** only moves work off the threads that a commit shares. No latency was measured.
- **Keeping the boundaries current in a drain** was rejected by calculation. The releases' counts need the outbox, whose 33 B of reads step A took off the followers, and the pass costs far more than 30 ns.

Left, by expected gain:

1. Time the reference on a quiet machine. These runs have no small live blocks between the drain's, and their CPU time explains only a part of its 21 s.
2. The indexer is serial, and waits for each read of 128 KiB. It could read and decode ahead on other threads.
3. A feed's reader also builds the flows, the search keys and the postings, about a third of the indexer's time. Only the counts are needed, but a segment stores them together with its postings.
4. The feed decodes every transfer to select one bank's. Packed holds have a column of payees that it could filter first.
5. A restart loses the digests of the blocks before its snapshot.

### Reads of old transfers

A status read decoded two whole blocks, that of the hold and that of its release, on the one thread for old blocks. A proof also hashed both. The roofline is about 100 us in a release build, by calculation: two
subtrees of 128 events at 27 us to hash and 5 to 15 to decode, 30 kB of cached reads, and HTTP. 10,000 a second then take one core of a region.

| Option | Result |
|---|---|
| Offsets in each block's record | Also serves a first read, but changes a stored format and the executor's work. Not built |
| A cache of decoded blocks | The reference's would take about 1 GB. Not built |
| **An outline in memory: each subtree's root and byte range** | Chosen. About 1 B per event. A read hashes its subtree, so the offsets need no trust. It runs on the request's thread, or on a reader thread if a page is not cached |

CPU time of a replica per request in us, with HTTP and TLS, less an idle phase's. The runs are as above, with 600,000 holds each way and uniformly drawn transfers, after 7 s of reads that built most outlines.

| Each row adds to the previous one | Status read | Resend | Proof |
|---|---|---|---|
| Before | 2,270, 2,845, 2,651 | 2,030, 2,002, 1,795 | 6,508, 3,694, 3,470 |
| Outlines and excerpts | **721** | **722** | **1,064** |
| An excerpt skips release plans | 587 | 648 | 1,179 |
| The search for an outcome batch verifies only its result | 573 | 639 | 990 |
| An outline keeps its header's four lowest siblings | 550, 660, 611 | 640, 701, 656 | 773, 940, 810 |

The three middle rows are single runs, and their differences are near the noise. At 1,500 mixed requests a second on each of the two replicas, 37% to 88% of 6,000 failed before. None failed afterwards, at a p99 of 11 to 17 ms
in two runs. The third, at a load average of over 200, had 1,400 to 1,900 refusals that a retry overcame. **One replica of this build still fails at 4,000 mixed requests a second** on that machine: 21% failed, and 65% at 10,000. At 6,000 status
reads it refused none, but took seconds, and 0.5% failed. No run had reads during a drain, seven replicas or a release build.

[old-reads.md](old-reads.md) has the next steps.

## Options

Only the codecs and the hashing were built. The others were rejected by calculation.

| Option | Gain over this design | Why not |
|---|---|---|
| The source builds the columns and the transfers' tree | 6 B on the WAN, and about 85 ns on one replica of seven | The destination's leader must still verify the tree, or sign a root that it cannot prove. Seven source replicas would hash it too. The leaf, the masks and both external verifiers change, and old backlogs stay slow |
| Batches of 4,096 | About 1 B, and 10 to 20 ns of overhead per batch | Masks and time changes have 8-bit offsets. A proof would hash for 1 ms, a batch with details would have 16 MiB, and a round needs only about 1,500 holds |
| One event per batch, with an offset in a position | About 15 ns, for the repeated leaves | Every reader of events, every cursor and the API's positions change |
| One event per outcome batch | 4 ns: at 1% refunds, 256 outcomes are six events already | A second new proof. At 30% refunds it would gain about 80 ns |
| Plans in each replica's memory | 5 B of 28 | Memory follows the backlog, so it needs a cap, a file and a reload. Cancellations change closed plans. Refunds still come from the leader. It is the next design if the device stays the limit |
| Sums by payee | Under 5 ns: a repeated payee's row is in the cache | Step C measured -5 to +5 ns. Sums by payer stay, because distinct payers let a plan be checked before any change |
| Plain leaves, with interleaved SHA-256 | No format | It keeps half of the hashing, and needs unsafe code |
| Plain leaves, with subtree roots from the leader | No public format | The leader must predict every refusal, batches must be aligned, and an opaque subtree could hide any event |
| Dropping the hash of the columns | About 20 ns | A rewritten block would keep its header, and each reader would have to hash the transfers' tree |
