# Restart time and memory

## Problem

In the reference scenario, a follower that was killed 15 s after the drain took 18 to 31 s to answer again, and a replica's peak memory was 1.85 GiB. The goals are 5 s and 1.5 GiB.

A snapshot had all 18 million accounts, about 180 MB, and took over 20 s at the background budget. So it could follow only 13 to 26 million transfers, and the one that began after a drain was never finished at the kill. Loading inserted each row into the index on one thread.

All figures are from a 32-core virtual machine with a load average of 40 to 80 from other jobs, so wall times are pessimistic and vary. The cluster runs have one region of three replicas with 18 million accounts: 8 s at 3,000 transfers/s, a burst of 6 million batched transfers in 24 s, 15 s at 3,000/s, then a follower's kill and restart. The rest is from `cargo run --release -p zledger-state --example measure_replay`.

## Result

Each line is one run. The leader has the highest peak, because it also holds the clients' requests.

| Version | Restart | Peak memory |
|---|---|---|
| Before, with an overloading burst of 8 million | 17.7 s | 2.20 GiB |
| Before | 16.1 s | 1.56 GiB |
| After | 1.85 s | 1.34 GiB |
| After, killed at the end of the burst | 7.6 s | 1.27 GiB |

## Each change

| Change | Before | After |
|---|---|---|
| A delta at the end of a burst | A restart executed the whole burst, and in one run half of the set-up: ready 5.0 and 13.1 s after loading | 2.0 million accounts in 23.5 MB, stored 4 s after their capture. Ready 0.5 s after loading |
| Loading on 8 threads, with the index built afterwards in prefetched batches | 12.7 s from the start to the loaded state; 3.0 s for about half of the accounts | 1.3 and 1.4 s. Alone: 0.4 to 2.0 s, and 2.0 to 5.0 s of CPU time |
| 16 times the budget while idle | Set-up work ended after 23 and 34 s | 5.5 and 7.3 s, a new base included |
| Encoding a capture at once | A follower gained 440 MiB of copied pages during a snapshot under load | Under 10 MiB for the delta, and 160 MiB for a base. Encoding takes 0.12 to 0.15 s and 0.5 to 0.8 s of CPU time |
| A mirror scan copies its changed rows and releases the pages | | Not measured: one region has no mirror. A unit test checks the release |

## Memory

A follower with 18 million accounts has 940 MiB after a restart: 549 MiB of rows, 206 MiB of index, and the caches. After a set-up and a burst it has 1,060 to 1,090 MiB, because the index grows in steps to as much as 258 MiB. A follower's peak above that was copied pages. At 3,000 transfers/s, random accounts touch most of the 17,600 pages within the 20 s that a snapshot took, and a mirror scan held them for its whole transfer to another region. The allocator was the wrong suspect: memory stayed level whenever no capture was held.

Encoding at once costs the file's size in memory, which is a third of the table for a base. Bases are rare under load, because an idle replica writes one early.

## Options

- **A chain of deltas** writes less than one cumulative delta, but needs merges, more files to verify, and a load time that depends on the chain. A cumulative delta costs at most a third of a base, and the interval grows with it, so a snapshot costs at most about 14 bytes per transfer, as before.
- **A list of changed rows in the executor** would save the scan of the table. That scan takes 0.12 s on a background thread, and is also what checks the totals.
- **Counting the changed rows** before the choice between a base and a delta would hold the pages for a second scan. A sample of 4,096 rows decides instead; an error costs only bytes.
- **Storing the index** would add 206 MiB to each base and fix its hash seed. It was not tried, since loading is no longer the larger part.
- **Detecting a drain by the link mode alone** misses a region that only receives, and the building of a backlog. The schedule therefore also looks at the executed weight per half second.

A kill during a burst is the worst case: the restart repeats up to `2 * interval` plus the account count, which is 22 million transfers. Six million took 6.3 s, so that bound extrapolates to about 25 s. A lower bound would put snapshots into the reference drain. Small blocks needed no change: 8,900 blocks with 240,000 transfers were executed within a restart of 0.46 s.

## Executor time per credit and release

Totals in ns varied by 40% between runs of one binary, so each figure is the profile's samples in account access divided by all other user samples of the same phase, which the change leaves alone. Three runs each:

| Variant | Hold | Credit | Release |
|---|---|---|---|
| Prefetch, then look each account up again | 0.51-0.59 | 0.68-0.75 | 2.24-2.62 |
| The prefetch returns the rows | 0.75-0.79 | 0.55-0.60 | 1.97-2.07 |
| That, and touching the index's next cache line | 0.72-0.73 | 0.53-0.58 | 1.90-2.04 |
| All that, with addresses computed before a bare loop of loads | 0.59-0.60 | 0.51-0.62 | 1.66-1.97 |

Requests cannot use the returned rows, since one may open the account of the next, so confirming the ids only cost them time; they now skip it. The second cache line gained nothing measurable and was dropped. What remains is about 50 ns for each of the two cache misses, although they overlap. The guess is page walks under nested paging.

The final combination was not profiled again. Validating a currency by a table instead of the library's search gained less than the noise here, with one currency. It was 2% of the executor in a drain with three.
