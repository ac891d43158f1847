# Id index

## Problem

Each transfer id has one outcome forever, so each new transfer costs one insert and one lookup that nearly always misses. Inserts run on the apply thread, up to 1.5 million per second. History reaches billions of ids, and memory must not follow it.

Earlier measurements with 25 million random keys, in microseconds per insert and per negative lookup: `fjall` 7.1 and 6.8, `lsm-tree` 1.9 and 1.1, bare sorted runs with a Bloom filter 0.16 and 0.24. All stalled for 200 ms or more at times.

## Design

The keys are uniform hashes, entries never change, and the log can replay them. That removes the write-ahead log, tombstones and range scans. The alternatives below were rejected by calculation and not built.

| Part | Choice | Alternative, and why not |
|---|---|---|
| Memtable | Fixed-capacity chained hash table of atomics; the maintainer allocates the next one | A locked map lets a preempted reader block the apply thread. Open addressing writes to random slots of the whole table, chaining only to 2 MB of bucket heads |
| Finding a page | The key selects a filter page by multiplication, and that page names the data page | Fence keys take 24 MB per billion entries, and a binary search per run |
| Data pages | Differences from the page's least key and value, in whole bytes | Plain pairs and the filter take 17.5 B per entry |
| Filter cache | Static: the budget goes to the smallest runs first | Each lookup probes a random page of each run, so recency predicts nothing, and LRU adds a lock |
| Merging | Tiers with fanout 8; flushes and lower tiers preempt higher ones | Fanout 4 writes 14 million entries three times instead of twice, on the disk that the log needs |

## Results

`storage_benchmark index`: 14 million random keys in batches of 1,000, with 40-bit values. Three runs on a shared 32-core VM at a load average of 15 to 17.

| Measure | Runs |
|---|---|
| Insert, mean per pair | 20, 29, 25 ns |
| Insert of 1,000 pairs: p99; maximum | 62, 100, 86 us; 2.2, 2.8, 2.2 ms |
| Size | 13.5 B per pair in 11 runs |
| Flushes and merges, with their syncs | 2.5, 3.8, 2.9 s |
| Longest maintenance step | 22, 42, 26 ms |
| Negative lookup in all 11 runs, 8 threads, mean | 0.84, 1.05, 0.92 us |
| The same with no filter cached | 26, 27, 25 us |
| Positive lookup | 4.4, 5.8, 4.9 us |

At first the first insert allocated its memtable itself, and the longest insert took 4.8 ms. `Index::open` now allocates it. The cause of the remaining 2 ms maximum was not isolated.

## Limits of that first design

- The default cache of 128 MiB covers about 90 million entries. Beyond that, each run whose filter is not cached costs a lookup one 4 KiB read, about 2.3 us from the page cache.
- Skewed keys stay exact but become slow, because a lookup scans its partition. Keys that clients can influence need a keyed hash.
- Nothing was measured above 14 million entries.

## Merges that starved

Peak memory was 533 to 544 MiB after 5 million transfers and 774 to 906 MiB after 50 million, so one replica was run at 400,000 transfers/s for as long as it lasted, on a busy machine. Flushes and snapshots used the whole background budget, and no merge ever ran.

| Rule | Runs | At what history the rate fell | Peak memory |
|---|---|---|---|
| Merges are always paced | 383 | 90 million, where the filter cache is full | 2.7 GiB, rising |
| Unpaced from 80 runs in all | 77-85 | 115 million | 2.3 GiB |
| The same, and at most 64 threads for batches | 78-80 | 110 million | 1.25 GiB |
| **Unpaced from 64 flushed or 16 merged runs of one size**, with that limit | 25-90 | Not by 180 million, apart from a minute in which the machine was overloaded | 1.34 GiB, level from 80 million |

A limit on all runs was the wrong first guess: small merges go first, so they kept the count just under it, and over 50 merged runs accumulated. Each one beyond the filter cache costs every lookup a read of 4 KiB. The memory was not the index's: once lookups were slow, every waiting batch had a thread, and the allocator keeps several MiB for each.

## One read at any age

### Problem

The filter cache is full after 89 million keys, which is 8 hours at 3,000/s. Beyond that, a new id read one filter page of every other run, one after another: 0.5 to 4.3 reads at 151 million keys. A year has 30 billion transfers and, with the credits from other regions, 34.5 billion keys. The target is at most 2 reads, with a goal of 1. After a restart the cache was also empty, and filled at one read per run and lookup.

### Roofline

- **Memory cannot answer.** 128 MiB is 0.03 bits per key, so a new id costs at least one read.
- **One read needs one structure** that has every old key at a position that the key determines. New keys wait in memory, as filters, and each pass over the structure adds as many as memory holds. With N keys, M in memory and b bytes per key, an insert writes `b * N / M` bytes.
- **A rolling pass halves that.** If the key space is rewritten shard by shard, a shard's filters can be dropped at once, memory is half full on average, and a pass adds 2M.
- **b need not be a whole pair.** A 42-bit prefix and the number of its run take 2.6 bytes, against 12.

That gives 2.6 B x 34.5 billion / 178 million = 500 B per insert for one read. With two levels, and so two reads, it is `2 * b * sqrt(N / 2M)`, or 72 B. No structure has both a constant number of reads and constant writes in fixed memory.

### Options

| Option | Reads | Written per insert | Verdict |
|---|---|---|---|
| `fjall`, `lsm-tree`, RocksDB | A filter block and often an index block for each level whose filters are not pinned. `fjall` took 611 us unpinned | Low | The same problem as ours, at 5 to 30 times the CPU time. Not built again |
| `redb`, or any B-tree or linear hash table, updated in place | 1, if 0.5 GB of inner pages stay cached | A read and a 4 KiB write for each key, on all seven replicas: 27 GB for one drain | By calculation. `redb` also stalled for seconds |
| One level of whole pairs | 1 | 4.6 times the chosen design | By calculation |
| Tiered runs, as released | 12.3 | 102 B | Measured |
| Final runs and a summary of two layers | 2.02 | 125 B | Measured. Kept as `max_single_layer_factor = 0` |
| **Final runs and a summary of one layer** | **1.05** | **1,189 B** | Measured, and the default up to 45 billion keys. A second layer starts there by itself |

`measure_index_age /dev/shm 345000000 100`: 345 million keys in a hundredth of the memory, every read counted as if the page cache were empty, every answer checked. Each figure is the mean over the last 3.45 billion keys. One run each; the counts are deterministic.

| Stands for | Released: new key; old key; written | Two layers | One layer |
|---|---|---|---|
| 3.5 billion | 4.85; 6.09; 68 B | 1.80; 3.98; 59 B | 1.01; 3.19; 102 B |
| 10 billion | 7.88; 9.11; 102 B | 1.96; 4.22; 90 B | 1.05; 3.31; 347 B |
| 17 billion | 10.49; 11.72; 107 B | 2.00; 4.26; 108 B | 1.05; 3.31; 588 B |
| 34.5 billion | 12.27; 13.50; 102 B | 2.02; 4.28; 125 B | 1.05; 3.31; 1,189 B |
| Most reads of one new key | 25 | 8 | 7 |
| Size per key | 13.6 B | 17.2 B | 17.3 B |
| Maintenance per insert at 34.5 billion, on a busy machine | 0.3 to 0.8 us | 0.8 us | 4 to 7 us |

The 0.05 are false positives of the cached filters. At full size, 42-bit prefixes add 0.008, which this scale hides. Two layers miss the limit of 2 by those false positives, so one layer is the default. Its cost at 34.5 billion keys is 4.1 MB/s of writes and as many reads at a sustained peak, half of the background budget, and 1.3 MB/s at the year's mean rate.

**Wrong guess:** 500 B per insert. It is 1,189 B, because the runs that are still being merged take up to a fifth of the cache, final runs arrive in steps of another fifth, and the cache is freed in chunks of 15 pages, which is coarse at this scale. I did not separate those causes.

### Details

- **Runs stop growing** at about 17 million keys. No merge needs the space or the hours of a 350 GB run, and a run that every shard covers has no open file and no memory. A year has about 2,100.
- **The summary is derived from the runs alone,** and their format is the released one. That is the whole migration: an old directory has no summary, and gets one in the background. Release 0.1.0 ignores the new files. If it merges runs that a summary names, the next start discards that summary.
- **A damaged summary page is no outage.** That key's lookup reads the runs' own filters, and the shard is written again from the runs.
- **Pages are found by arithmetic,** at 96% load with overflow into the next page. Fence keys for 22 million pages would take more memory than the filters.
- **A drain does not touch the summary.** The cache may exceed its size by 64 MiB, which is the filters of 45 million credits. Their 1.2 KB each are written afterwards: at 34.5 billion keys, the reference drain leaves 7.7 GB, or about half an hour of the budget's spare half (calculated).
- **Filters are loaded before a run set is published,** in chunks of 15 pages. One page with its reference counts took the allocator's 5 KiB class.
- **The last lookup that used a removed run closed its file,** and that frees the blocks on the calling thread. The maintainer now keeps retired run sets until it is their last owner.
- **A batch** looks up its cached keys first, and starts up to 128 reads for the others before it waits for one.
- **An installation defers the summary,** and writes each shard once.

[age.md](age.md) has the figures of whole replicas.

### Authenticating the summary

A valid summary page of another index says that a stored id is new, and its resend is then paid. The first design identified a run by its id and page count, and a page by its layer's id, which two replicas of one region nearly always share.

- The summary's manifest has the fingerprint of each run, and counts only if the index's manifest has the same.
- A page's checksum covers a hash of its shard, its layout and the fingerprints of its runs. That hash is computed at each start and not stored in the manifest, so a manifest and layers of two histories never fit.
- A covered run is opened without reading its header only if its pages are bound to its fingerprint, which they are from protocol version 3 on. An earlier run costs two more reads for each match.
- The scrub's scan of the keys covers the closed runs too, and looks each key up in the summary. It sorts the keys of a step, so it reads each page about once. A wrong checksum is repaired in place, because lookups were exact meanwhile. A key that a valid page hides is damage of the whole index, because they were not.

An index that is built again after an upgrade gets a summary of its own runs, and the earlier release's runs stay until it is complete. That release ignores the summary, and a later start discards one whose runs it has changed.

## Bit fields in a data page

With the archive on, the index is over half of what stays local. A pair of a final run took 12 bytes: 7 for its distance from the page's first key, and 5 for a
position, of whose 17 low bits a block of live traffic uses about 5. A page now has the gap between consecutive keys, the height and the event index, each in the bits that it needs.

| | Whole bytes | Bit fields |
|---|---|---|
| A pair of a run of 2^24 ids in blocks of 16, without its filter | 12 B (calculated) | Under 9 B (a unit test) |
| All runs of a replica with 3.4 million ids, for each id with its filter | 13.3 B | 11.0 B |

The second row is one run each, and the later one had larger blocks, because the machine was overloaded. A lookup adds up about 230 gaps instead of a binary search, after it has read and checksummed that page. That was not timed.

- **Elias-Fano** would save 1 bit more than the widest gap, for a second structure in the page.
- **Shorter keys** save a byte for each 8 bits. But a false match reads an old block, so at 56 bits and five years of records one new transfer in 15,000 would depend on the archive.

No reader of the old layout remains, because release 0.4 builds every earlier index again.

## Beyond 45 billion ids

Calculated, not run. At 300 billion the default cache needs two layers, and a 42-bit prefix matches 7% of new keys, each of which reads a run's filter page. That is
2.1 reads on average, above the limit of 2. With `index_cache_bytes` of 1 GiB, that age is in the same proportion as the 34.5 billion above: one layer, 1.1 reads, and 1.2 KB written for each id.
At 4,700 billion, which is five years at a constant 30,000/s, the prefix matches once for each key, and needs about 4 more bits.
