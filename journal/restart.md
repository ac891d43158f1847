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

## 100 million accounts

Release 0.3 took 6.2 GiB and an 18 s restart at 30,000 uniform transfers/s. The targets are 4 GiB and 5 s. **The memory is still missed, and the restart is not measured on a quiet machine.**

| Cause | Change | Effect |
|---|---|---|
| A base of 1 GB was encoded at once | At most 192 MiB wait for their write. The rest follows at once when a thirty-second of the accounts have changed, before execution starts to copy pages | No peak above the level of 5,091 MiB while that base was written. Not measured by itself against the old code |
| Each of eight threads hashed every id for the index, and one computed the digest | Rounds of 2 million rows, hashed once and then inserted by shard. The digest is computed on all threads | User time of a load: 18.1, 16.1 and 16.0 s before; 9.9, 10.2 and 9.5 s after, alternating at a load average of 370 |
| Half of the delta's rows were added to the interval: up to 18 million transfers to repeat | They are added only while the delta would take over a third of the budget | Snapshots followed every 1.5 to 2.1 million transfers, with deltas of 3 to 14 million rows. By calculation that writes up to 150 B for each transfer, instead of 14 |
| The index grew by half | By a fifth, from 33 million accounts on | At most 12 bytes for each account instead of 15 (calculated) |

One run of `accounts.toml` with one replica, requests of 15 transfers and 240 s of load, in memory and at a load average of 130: a peak of 5.06 GiB, and a restart of 25 s, of which 11.5 s were the load and the rest
2.1 million transfers. It passed the checker. Its wall times say little: the load's 12 s of CPU time are 1.5 s on eight free cores.

The rows take 2.98 GiB and the index 1.1, so no change to snapshots reaches 4 GiB. Neither of these was built, because both change the two cache misses of each credit in a drain:

| Option | Saves | Cost |
|---|---|---|
| Rows of 24 bytes, with `held` in a sparse table | 0.75 GiB | A release reads a second table, and a quarter of the rows span two cache lines |
| Buckets of twelve 4-byte rows with 1-byte tags | 0.5 GiB | A rehash reads the rows, and about 2% of candidates are wrong |

Mirrors of 100 million accounts were not measured.
