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

## Limits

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

Beyond 89 million keys, a lookup still reads one page for each run that the cache does not hold. That is a few microseconds each, and lowers the batched throughput of a long history by an amount that was not measured.
