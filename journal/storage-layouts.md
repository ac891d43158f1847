# File layouts and tuning constants of the data directory

These are the byte layouts and constants at protocol version 4. The manual's [storage page](../docs/contributors/storage.md)
had them, but only a change to the storage code needs them. That code is authoritative.

## Fingerprints

Checksums cannot show that an intact file belongs to another replica, cluster or time. So a start also compares:

| File | With |
|---|---|
| The latest snapshot | The term and the time of the log's entry at its height |
| Its base, and the append-only derived files | The snapshots' trailers: the hash of the last header, and a hash of each tree's root and each file's last items |
| The trees of the headers, checkpoints and channel batches | Their roots in the snapshot's state. Every read of a batch or a checkpoint is proven against that root |
| The state in the snapshot, at protocol version 3 | A digest of it at a later signing point: that of one peer which has passed this check, or else that of a majority. The only voter of a region leaves this to its [scrub](../docs/operators/disk-faults.md#scrub) |
| The manifest of the id index | The header at the index's height, and the identity's secret. That height must be in the log |
| A run of the id index | Its fingerprint in the manifest. In a run written at protocol version 3, each page's checksum covers it too |
| The summary of the id index | The fingerprints of its runs |
| The channel and checkpoint files, if release 0.1 or 0.2 wrote the snapshot | Their trees, or the blocks, at their last item |
| The activity index, if release 0.1 or 0.2 wrote the snapshot | The blocks of its last leaf. If it differs, it alone is built again |
| The mirror's manifest, unless its data is from before protocol version 3 | The identity's secret |

Each start writes an *owner tag*, a hash of the identity's secret, into the header of each append-only derived file. Every read from the disk compares that header, so a foreign file that is copied over one of a running replica is damage too.

An id index that an earlier release wrote last lacks payment keys, and before 0.3 also fingerprints. The replica builds it again from the stored blocks, without a finding, and meanwhile votes but does not answer. A restart continues that work. The earlier index is removed once the new one is stored up to the same height.

## Common encoding

Fixed-size integers are little-endian. Tuples in parentheses are [postcard](https://docs.rs/postcard) values.

A checksum is the CRC-32 (IEEE) of a *position*, two 64-bit integers, followed by the data. It is stored after the data. An intact block at the wrong position therefore fails.

Every file other than the identity, epoch, mirror, `commit-index`, `missing-commit`, `creation-time`, scrub position and empty marker files starts with this header:

| Offset | Size | Field |
|---|---|---|
| 0 | 8 | Magic |
| 8 | 4 | [Format version](../docs/formats.md#versions) |
| 12 | 16 | Two parameters |
| 28 | 4 | Checksum, position (0, 0) |

| Magic | File | Parameters |
|---|---|---|
| `ZLLOGSEG` | Log segment | Sequence number, minimum length |
| `ZLARRAYF` | Array, tree, record offsets | Item size, owner tag |
| `ZLRECORD` | Records | 0, owner tag |
| `ZLIDXRUN` | Index run | Run id, pair count |
| `ZLIDXMAN` | Index manifest | Body size, 0 |
| `ZLIDXSUM` | Layer of an index summary | Layer id, 0 |
| `ZLIDXSMF` | Manifest of an index summary | Body size, 0 |
| `ZLSNAPSH` | Snapshot | Height; the height of its base, or 0 |

## Identity

Each copy has 2,048 bytes: the RFC 6962 leaf hash of the rest, the length of the record (2 bytes), the record, the id of the replica's epoch (8 bytes), and zeros. The record holds the ledger id, region and replica, the secret of the id index, whether the replica has lost data, has found corruption or is quarantined. The copies are overwritten and synced one after the other.

The record beside the signing key has the leaf hash of the rest, the cluster's creation time (0 until a block has a time), and the term and index of a committed entry (8 bytes each). A log is older if its creation time, last term and last index compare lower, in that order. Release 0.3 ignores the file.

## Log

Segments start at 4 MiB and double up to 32 MiB, or 256 MiB with `shared_host`. The next one is allocated in advance, so a fresh log takes 12 MiB. It is filled with zeros at the writer's pace, because a sync of written blocks changes no metadata. The header occupies the first 512 bytes of a segment. The sectors after it, numbered from 0, hold one byte stream:

| Offset | Size | Field |
|---|---|---|
| 0 | 4 | Durable offset: the synced length of the stream when the sector was written |
| 4 | 2 | Payload length |
| 6 | 502 | Payload, padded with zeros |
| 508 | 4 | Checksum, position (sequence number, sector number) |

The stream is a sequence of records: a tag (1 byte), the body length (4) and the body.

| Tag | Record | Body |
|---|---|---|
| 1 | Entry | (index, term, context length), context, payload |
| 2 | Commit | (term, optional vote, commit index, index of the last configuration entry up to it) |
| 3 | Footer | (hard state as in a commit, last index, spans), then the record's size (4) |

- A batch is any number of entries and one commit record. It is atomic, and costs two writes and one `fdatasync`, or [two for a large one](#the-copy-of-the-logs-end).
- An entry replaces all entries from its index on, also in earlier segments. Nothing is overwritten.
- A span is (first index, term, start offset, end offset). It covers one entry, or at most 16 KiB of consecutive entries of one term.
- The batch that reaches the segment's size also carries the footer, after enough repeated commit records to end the file at a multiple of 4 KiB. It takes 3 or 4 syncs. The segment then gets the first index that it supersedes in its name.

Segments and snapshots are written with `O_DIRECT`, because buffered writes about double the p99 of every log's syncs. That needs Linux 6.1 or later, and a file system and device that accept it for 512-byte sectors. Otherwise the writes are buffered and equally durable. Each start logs the mode. An entry that has left the replica's own cache is therefore read from the disk once. A batch of up to 4 KiB is always buffered, in whole pages, so that its sync submits both writes together.

With `shared_host`, an outage also fills a reserve for its drain: 36 bytes for each buffered hold, or more if the peer usually sends more than it receives. It takes at most 1 GiB and a quarter of the free space. During a drain, filling is limited to 1 MB/s, and afterwards to that plus three times the appended bytes. A start removes the reserve, and reads only the first 256 KiB of its third and later segments.

`Log::open` lists the directory, restores the log's end from its copy, scans the open segments and reads the last footer. It repeats a torn footer whose batch exceeds the segment's size.

| Finding | Result |
|---|---|
| An incomplete last batch, whose sectors are each valid or zero | Torn tail: zeroed and synced before the first append |
| A sector that is neither valid nor zero, unless the copy restores it or proves it unacknowledged | Corruption |
| A gap before the durable offset of any later sector | Corruption |
| A missing footer, while the next segment has data | Corruption |
| A missing or shortened segment, including the one that receives appends | Corruption |

Damage inside a closed segment is reported by the read that reaches it. Zeros in a last batch whose copy is also lost, as over a whole suffix of the open segment, are identical to writes that never happened. That is a rollback, which is [detected](../docs/operators/disk-faults.md#rollback-detection) unless a power loss also drops the last 2 s of both commit indexes. It then counts as an old disk, which a region of one voter does not survive. Only a device that loses synced writes causes it.

## The copy of the log's end

A batch continues in the physical sector in which the previous one ended. So the file of the active segment ends with two slots, each 1/64 of its size and at most 256 KiB. Each batch is also written to the older slot, from the start of its first physical sector, and one sync covers both writes. A *large* batch is written once instead: it is synced first, and only its last physical sector is copied, with a second sync. That copy shows that the rest was durable, so later damage there is corruption.

A batch is large if it exceeds a slot or the copy limit. That limit is 128 bytes for each microsecond of the replica's shortest commit, and at least 24 KiB, so a device with slow syncs keeps copying. The slots of a new segment are no larger than the limit needs.

A slot consists of sectors with a payload length of 0. Their padding holds the slot size, the segment's minimum length, the copy's stream offset and its length (8 bytes each), the stream bytes, and a checksum with position (sequence number, durable offset). Closing a segment truncates the slots. Releases 0.1 and 0.2 erase them as a torn tail.

| A start finds | Result |
|---|---|
| Damage to the bytes of the latest complete copy, or after them, and every sector of both slots valid | Those bytes are restored. The rest was not acknowledged, and is erased |
| Damage only in the slots | The slots are written again |
| Damage in both the stream's end and a slot | A later batch may have been acknowledged, so the file stays unchanged, and the replica [repairs its log](../docs/operators/disk-faults.md#log-repair), with the latest complete copy applied in memory. After a reboot it is then behind. If a power loss did that to too many voters, [recover the region](../docs/operators/recovery.md) |

Each case counts in `damage_count`. The scrub does not read the slots.

## Derived files

After the header comes a sequence of blocks: data and a checksum with position (0, offset after the header).

| Type | Blocks | Overhead |
|---|---|---|
| `ArrayFile<N>` | One per item | 4 bytes per item |
| `RecordFile` | One per record; `NAME.offsets` is an `ArrayFile<8>` of end offsets | 16 bytes per record |
| `TreeFile` | An `ArrayFile<32>` of the nodes in post-order | 72 bytes per leaf in all |

From protocol version 4, `derived-blocks.tree` omits its four lowest levels, which are computed from the records. `derived-blocks.tree.start`, a `ZLLENGTH` header, has the first such leaf plus 1. From there on, a record whose first byte is 0 omits its header's `previous`, unless it starts a group of 16 or follows a record of over 512 bytes.

The snapshot stores each file's length, and `open` truncates to it. `RecordFile::discard_before` punches a hole of whole sectors in the records on Linux, so measure disk use in blocks (`du`), not by file size. The offsets stay.

## Reads of old blocks

Every event that is read from a stored block is verified against the header tree. These caches, which a restart empties, make that cheap.

| Cache | Contents | Limit | Use |
|---|---|---|---|
| Digests | The SHA-256 of the entry and the record of each executed block that weighs at least 256 | 65,536 blocks | A scan that reads the same bytes hashes no event |
| Outlines | For a block of at least 8 KiB that a lookup has read, or whose 256 or more requests were indexed: the header, and the root and the byte range of each subtree of 128 events | About 13 million events | A status read, a resend or a proof reads, decodes and hashes one subtree |
| Sources | The subtrees and small blocks that lookups have verified | 8 MiB | A request hashes them once |
| Resolutions | The position of each executed release, refund and skip, and the index of each outcome batch | 262,144 and 65,536 per channel | A settled hold's status needs no second block |

After a mismatch the whole block is verified, which reports the rewrite.

## Index

The id index maps a keyed hash of each id to its position. New pairs go to a memtable, then to sorted *runs*, which are merged until they have about 17 million pairs. The Bloom filters of the newest 89 million ids stay in [`index_cache_bytes`](../docs/operators/deployment.md#sizing) of memory. The *summary* finds all older ids.

| Ids | Page reads for a new id; for an old one | Written for each id |
|---|---|---|
| Up to 89 million | 0.06; 1 | About 40 B |
| Up to 45 billion | 1.05; 3.3 | 40 B, plus 34 B for each billion |
| More | 2; 4.3 | About 150 B |

During a drain, a full memtable is not flushed. It becomes a *compact table* of 17.6 B per id, in which lookups find its ids as before, and eight such
tables are later written as one run. Above 56 tables (246 MiB, 14.7 million ids), or for an overdue snapshot, the oldest are flushed at once.
A restart executes their blocks again.

A cached page is read on the request's own thread, with `RWF_NOWAIT`. Any other read goes to one of up to 32 reader threads, in turns among banks.
The gateway reads the outbox in the same way, and the executor's oldest unresolved hold batches are loaded ahead on those threads, unless
their outcomes will have [release plans](../docs/contributors/storage.md#release-plans).

The manifest's body is (durable height, next run id, list of (run id, page count)), with a checksum at position (0, 32). A trailer follows, with a checksum at position (0, file offset): (fingerprint, height of a discarded index without one, list of (run fingerprint, whether its pages cover that)). The manifest is replaced by a rename, and runs that it does not list are removed on open. While an index without a trailer is built again, the new manifest is `NAME.run-manifest`, and the runs of both stay.

A run has 4 KiB pages: the header and the fingerprint (8 bytes), `ceil(pair count / 2688)` filter pages, then the data pages. Each page after the header ends with a checksum at position (fingerprint or run id, page number).

| Page | Layout |
|---|---|
| Filter | 63 Bloom filter blocks of 64 bytes, then the first data page (4 bytes) of each of 15 partitions |
| Data | First key (8), least high part (8), pair count (2), the bits of a gap plus 128, of a high part and of a low part (1 each), then the pairs by ascending key. A pair is three bit fields: the gap from the previous key, its value's low 17 bits, and the rest of the value less the least high part |

A key's partition is `key * 15 * filter page count >> 64`. With `hash` as the SplitMix64 finalizer of the key, its block is `hash * 63 >> 64`, and it sets bit `(hash >> 6i) & 63` in word `i` of the block's eight.

The summary maps the first 42 bits of each key to the number of its run. It has 64 *shards* by key, and the maintainer rewrites the oldest one whenever the filters exceed the cache. A shard is one *layer*, `NAME.summary-ID`, or two beyond 45 billion ids. `NAME.summary` is its manifest: (next layer id, list of (run id, pair count, page count) by run number, and for each shard a list of (layer id, range of run numbers, entry count, low width, home page count, page count)). A layer's pages have checksums like a run's.

| Offset | Size | Field of a layer's page |
|---|---|---|
| 0 | 8 | The first integer. An integer is a key's prefix, followed by its run's offset in the layer's range |
| 8 | 2 | The number of integers |
| 10 | 1 | 1 if the next page has integers that belong to this one or an earlier one |
| 11 | | The differences from the first integer, in the Elias-Fano code: the low bits, then from a whole byte on the bitmap of the high bits |

A key's home page divides its shard's range evenly. The summary is derived from the runs alone. A directory of an earlier release, or one whose summary was removed, gets it in the background, without regard to the budget.

## Activity index

Feeds and statements read the blocks, and this index tells them which. A *segment* is a run of blocks that ends once it weighs 1,024: one for each transfer or issued item, and 8 for each block. A tree with a fan-out of 32 lists, in each node, the accounts whose `available` changes below it.

| File | Type | Item |
|---|---|---|
| `derived-activity-segments` | `RecordFile` | Tag 90: the counts up to a segment's end. Height, time, holds sent and resolved for each region, and each bank's feed length |
| `derived-activity-flows` | `RecordFile` | Tag 93: the tallies of each pair of banks up to one block, about every 65,000 events. Without the file, they are rebuilt in the background |
| `derived-activity-flows.length` | A header, `ZLLENGTH` | The number of those records that are synced |
| `derived-activity-level-N` | `RecordFile` | Tag 91: up to 256 runs of consecutive accounts, each with the children that it occurs in and its net change. Level 0 has the leaves, of 32 segments each |
| `derived-activity-level-N.keys` | `ArrayFile<8>` | The last account of each page |
| `derived-activity-level-N.nodes` | `ArrayFile<8>` | The page count up to the end of each node |
| `derived-activity-search-N`, `.keys`, `.nodes` | As for a level | Tag 95: a second tree over the same segments, for [listings](../docs/banks/listings.md). Its keys are banks, hashed references, openings and audited requests. A replica without it builds it in the background |
| `derived-activity-search-N.length` | A header, `ZLLENGTH` | The number of that level's nodes that are synced |

It is built in the background, and pauses during a drain or a snapshot, and while the id index is behind or space is low.
A snapshot stores each level's node count, and a restart indexes the later blocks again. The scrub
derives these files again, and corruption rebuilds them with the other derived data.

## Snapshots

A *base* has every account, at about 10 bytes each. A *delta* has the accounts that changed since the base, and replaces the previous delta. A start loads both on up to 8 threads, compares the balances with the totals, and executes the rest of the log.

A snapshot follows about every `snapshot_interval` transfers, sooner in an idle region, and is postponed during a burst or
a drain. It is a new base once a third of the accounts have changed, or a sixteenth while idle. Replicas stagger their snapshots.

The first chunk has the lengths of the derived files, and the second all state but the accounts. Each further one covers 16,384 accounts in opening order. A chunk is two blocks, its length (4 bytes) and its data, each with a checksum at position (height, file offset). The length `0xffffffff` ends the chunks. The last block is the [trailer](#fingerprints) of 64 bytes, which releases 0.1 and 0.2 neither write nor read. The file is synced and renamed from `snapshot.tmp`, and then the older snapshots other than its base are removed.

## Packed holds

From protocol version 4, the destination's log stores a batch of at least 32 holds as bit-packed columns, `DeliverPackedHolds`, in about 23 B a hold instead of 29.
The leader packs it after verifying it, on up to three `packer` threads, so the source's outbox, the link and the events do not change, and a backlog of release 0.3 is packed too.
The packer also hashes the tree of the transfers, and the decisions [share one leaf](../docs/formats.md#shared-leaves), so no follower hashes a single credit.
The gateway's other proposals wait behind those jobs, which keeps their order.

## Background budget

Snapshots, indexing and the comparison of release plans share `background_bytes_per_second` under load, and 16 times
that while the replica is idle. The mirror has the same amount again. Snapshots go first, and indexing
waits for the end of a drain, which starts with the flush of a large backlog, in any link mode. No work waits for a drain that an alarm has stopped, that has not advanced for 10 s, or that has
lasted 10 minutes (5 for the mirror). The budget does not apply while the id index has a backlog. Large files are synced every
256 KiB, so that a sync of the log waits behind little other data.

After the drain of 50,000 transfers or more, a replica under load starts its deferred work late and slowly. The first follower waits 3 s, each
further one 1.5 s longer, and the leader is last. The work then gets 12% of the budget, and that share grows linearly:

| Work, in this order | Has the whole budget after |
|---|---|
| The id index's postponed flushes, the comparison of release plans, and then the snapshot. Beside them, the mirror's large merges | 16 s |
| The activity index, the id index's merges, and discarding the outbox | 180 s |
| Sections and the next state root, which wait until then | 180 s |

The mirror's scans do not wait, and a reader of a feed or a statement advances the activity index itself.

A removed file is freed at about 16 MiB/s, because one large discard can block the device. Its space counts as used until
then, but removed files never hold more than a sixteenth of the free space.

## State roots

From protocol version 4, a region certifies a [root of its state](../docs/formats.md) after `state_root_interval` transfers, hourly, and on request.
A large backlog limits that to every six hours, and a drain postpones it until its [deferred work](../docs/contributors/storage.md) has the whole budget.

1. The leader proposes `CaptureState`. Execution only shares its account pages.
2. Each replica hashes them in the background, and sends the leader a signature of its root.
3. The leader records a majority's root in a block. A replica whose own root differs is [quarantined](../docs/operators/disk-faults.md).

A root covers the history through the *sections* in `derived-sections`. Each has the hashes of the log entries and of the results of about 128 KiB of
blocks. They are built in the background, so the first root after an upgrade waits until the whole log has been read.

## Installing a snapshot

A replica that is behind and has no snapshot executes no history if its region has a state root. The region certifies a fresh one, and the replica copies from all followers:

| Phase | Copies | After a restart |
|---|---|---|
| State | The accounts, the remaining state and the open hold batches. The peers retain them until 15 s after the last request | Starts over |
| History | Checkpoints, outcome batches, and each section with its results and entries. Entries come from its own log or the archive if they are there. It builds the id index from them | Resumes, and repeats about 50 MiB |

Every part is verified against the root, and a wrong one is requested from another peer. Each follower supplies up to three times
its background budget. The replica executes the log instead if three attempts get no state, or if its peers refuse the history.
The activity index is built afterwards.

## Release plans

From protocol version 4, while a channel has at least 50,000 unresolved holds, the leader adds a `ReleasePlan` to each outcome batch.
It has the count and the sum of each payer's released holds, the refused transfers, and the location of the next hold. That takes
about 5 bytes of log for each transfer, and no follower reads its outbox in the drain.

A plan is one of the inputs that execution takes on the leader's word, like a new id or the transfer of a cancellation.

| Step | Check | If it fails |
|---|---|---|
| The leader builds it | Each hold batch is proven against the channel's root, which is in memory | It proposes nothing, and restarts to repair its files |
| Every replica executes it | The payers' `held` and the banks' counters cover it, and the next hold's location is possible | Execution reads the outbox instead, and logs an error |
| Every replica compares it, after the drain | It equals the plan of the replica's own outbox | [`ZledgerWrongReleasePlan`](../docs/operators/runbook.md). The replica keeps running |

A snapshot waits for the comparison of the plans up to its height. So their holds are not yet discarded, and a restart omits none.
Outcomes whose money a wrong plan has already released are ignored, which stalls their channel.

## Every file

| Files | Type | Contents |
|---|---|---|
| `log-SEQUENCE`, `log-SEQUENCE-FIRST_INDEX` | `Log` | Open and closed segments: Raft entries and hard state |
| `identity`, `identity.copy` | | The replica that owns the directory, and [its condition](../docs/contributors/storage.md) |
| `commit-index` | | An index up to which the log was committed and durable. It stays unchanged while the replica is behind after a loss |
| `epoch`, `epoch.copy` | | The record of the last [recovery](../docs/operators/recovery.md). A replica that lacks the one that its identity names is sealed |
| `missing-commit` | | A copy of the record beside the signing key, from the start at which it shows a rollback until the replica has rejoined |
| `creation-time` | | The time of the first block, which [identifies the cluster](../docs/operators/disk-faults.md) during a log repair |
| `region-time` | | The last confirmed time, or the one that contradicts the clocks, for a [restart](../docs/operators/time.md). A damaged one is ignored |
| `damaged-log-*`, `repair-*` | `LogRepair` | Present only during a [log repair](../docs/operators/disk-faults.md) |
| `retained-*` | `LogRepair` | The segments before a repair that may have dropped entries, [until they are superseded](../docs/operators/disk-faults.md) |
| `log-start`, `log-start.copy` | `LogStart` | Where the local log begins after [archiving](../docs/contributors/storage.md), with the earlier terms and the last change of members. A start fails while both are unreadable |
| `installation` | | The progress of an [installation](../docs/contributors/storage.md) |
| `quarantined` | | Empty. Keeps a [quarantine](../docs/operators/disk-faults.md) if both identity files are damaged |
| `wrong-release-plan` | | The first [release plan](../docs/contributors/storage.md) that differed from the outbox |
| `derived-scrub-position` | | The position of an unfinished [scrub](../docs/operators/disk-faults.md) pass |
| `derived-activity-*` | | The [index of feeds and statements](../docs/contributors/storage.md) |
| `mirror-*` | | The other regions' balances |
| `NAME` | `ArrayFile`, `TreeFile` | Fixed-size items; Merkle tree nodes |
| `NAME`, `NAME.offsets` | `RecordFile` | Variable-size records |
| `NAME.manifest`, `NAME.run-ID`, `NAME.summary*` | `Index` | A multimap from 64-bit keys to 64-bit values |
| `snapshot-HEIGHT` | `SnapshotWriter` | A base [snapshot](../docs/contributors/storage.md), and at most one delta from it |
| `*.tmp` | | Unfinished files, replaced on their next use |
