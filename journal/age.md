# Cost that grows with the history

## Problem

Every figure came from a ledger that was minutes old, and a year has 30 billion transfers per region. [id-index.md](id-index.md#one-read-at-any-age) has the index itself. This entry has the threads that wait for the disk, everything else that grows, and the measurements of whole replicas.

All runs but those of the last section shared a 32-core virtual machine at a load average of 45 to 140. Their counts are usable, and their times are not.

## Reads that blocked other work

| Read | Ran on | Now |
|---|---|---|
| Id lookup; a hold's release or refund | A Tokio worker | Inline with `RWF_NOWAIT`, or else on a reader thread |
| A mirror page | A Tokio worker, or the `calls` thread | The same |
| A checkpoint, a tree head, a few proofs of headers | A Tokio worker | Inline, or else with the worker handed off |
| Entries for a lagging follower, and for execution after a restart | `node` | `LogLoader`, always on a reader thread |
| The term of an old entry, which opens its segment | `node` | The reply that needs it is dropped until it is loaded |
| Entries for a peer's log repair | `calls` | A reader thread |
| Proofs, old blocks and pages for backups | `calls`, ahead of remote reads | Their own thread |

Options for the lookup:

- **Always hand off.** Two more wake-ups for every transfer, even on a new ledger.
- **`block_in_place` on a miss.** It needs no owned arguments, but moves the worker's whole queue to another thread each time, and a stalled disk would use up the 64 threads that the workers need to continue.
- **`io_uring` in the workers' reactor** would save the reader's wake-up. It needs unsafe code or a second runtime, and was not built.
- **Chosen: a thread-local mode in which `Disk` fails with `WouldBlock`.** It covers every file that the work reaches, so a sibling cannot be missed. Its trap is code that takes any error for damage, as the mirror did.

At 3,000 cold lookups/s the reader threads took 48 us per transfer, and the failed inline read about 30 us, because this kernel submits the I/O in it. The process went from 0.65 cores to 0.9-1.4. In the one profile, the HTTP work had also left its single thread for the eight workers.

### The outbox

The gateway and the executor still read the outbox themselves, in order and 256 KiB behind a kernel prefetch. **The guess that the prefetch keeps them from waiting was wrong.** It starts when a read crosses a multiple of 256 KiB. So it misses the first 512 KiB of each file, which is all of the reference backlog's offsets, and most of the tree, whose reads are small and sparse. A page holds the offsets of 341 parcels, or the nodes of 57. It also guarantees nothing on a slow device. The gateway's thread also certifies heads, runs global consensus and serves every other link.

| Reader | Now |
|---|---|
| The gateway: parcels to send, the holds of arriving outcomes, the expiry, tree nodes for any proof, and checkpoints for a lagging region | `RWF_NOWAIT`. On a miss it skips that work, and a reader thread loads the data and wakes it |
| The executor | A reader thread keeps three loads of its oldest unresolved parcels in memory, about 768 KiB for each peer |

- **The loader keeps the data,** and does not only warm the page cache. A file system without `RWF_NOWAIT` fails every inline read, and would otherwise never make progress.
- **A proof finds all its missing nodes in one pass,** by reading a placeholder for each. One wake-up per node would be up to 60 for a prefix proof.
- **Deferring a block until its parcels are loaded** was rejected: every later block and query follows it, so the wait is the same. The executor therefore still reads a parcel itself if its load is late, or if fewer than 32 are unresolved, which were then written recently. On a leader it is in the page cache, because the gateway proposes an outcome only after it has read that hold.
- The gateway still waits for single reads that do not recur: the terms that locate a restore, at the start of a leadership, and one checkpoint to compare with a lagging region's.

The simulator runs 3 seeds in 11 without a page cache, and fails any seed in which a gateway makes a read of the outbox that could wait. The effect on a drain's latency was not measured by itself. With a fast device the 99.9th percentile of the executor's reads was [under 1 ms](drain-cost.md#the-cold-outbox) before, so none is expected.

## What else grows

| Item | At 30 billion | Change |
|---|---|---|
| Directory listings at a start | 14 of 90,000 names: 1.2 s under `strace` | Listed once. Not timed again |
| A scrub pass | 80 days, and none during other work or a drain | Its rate follows an estimate of the pass's cost, for five days |
| Replay of small blocks from the log, which bypasses the page cache | One 16 KiB read at a time | One prefetch for each load. Not measured by itself |
| Open files | 128 segments, 64 shards and about 30 runs | Old runs are opened for each hit |
| The catalog of segments | 1.4 MB | None |
| The status of an old cross-region transfer | A binary search of about 30 reads | None |
| An old id in a block of thousands | It decodes the block, at any age | None. Offsets within a block would change the record that state roots hash |

## Bytes

Release 0.1.0 at the reference load, with 3 replicas and 2.6 transfers in a block, took 161 bytes per transfer without the id index. 208 bytes per block were half of that.

| Change | Saves |
|---|---|
| The header tree omits four levels, computed from 16 records | 67.5 B per block |
| A small record omits `previous`, which is the hash of the one before | 30 B per block |

Both start with protocol version 2, because a replica may return to 0.1.0 until then. The summary adds 3.7 B per id, and the sections of state roots add 12 B per transfer. A later run took 78 B without the index, but it had 14 transfers in a block, so the two do not compare. Calculated for 9 in a block and with the index, the total falls from 114 to 97 B. The log is half of that, and only compression would cut it further. The parcels' trees would save another 4 B, at the cost of hashing in a drain, and stay as they are.

The omission had a race. A block's leaf was appended before its record, and a read of old blocks verifies them against the tree's newest head. In between, that read found too few records and reported corruption, so a healthy replica restarted and rebuilt its derived files. Under 10,000 reads of old transfers a second on a busy machine, all six replicas of a 2 x 3 run did so, twelve times in a minute. No answer was wrong. The record is now appended first.

An idle replica of 3 x 7 grew by 21.1 MB an hour, nine tenths of it heads and checkpoints. It now grows by 1.5 MB, measured over 96 s after five idle minutes.

- **Sealing less often** was rejected: a restarted replica answers only after a certified head, and alerts watch the head's age. Only the publication backs off.
- **Wrong guess:** that nothing waits for a head without writing first. `reconcile` waits for a checkpoint with a newer head of every region, and called an idle ledger provisional. A report now asks all leaders for heads.

## Whole replicas

`scenarios/aged.toml`: one replica, 3 million accounts, 3,000 transfers/s, the id index evicted five times a second. Every run passed the checker.

| Transfers | Cache | Index reads per transfer | Device bytes read per transfer | Peak memory | Disk | Restart |
|---|---|---|---|---|---|---|
| 10 million | Default | 0.057 | 976 | 638 MiB | 0.61 GB | 0.8 s |
| 100 million | Default | 0.173 | 1,536 | 765 MiB | 4.71 GB | 2.0 s |
| 10 million | For 30 billion | 1.015, 1.015 | 4,789, 4,812 | 588, 591 MiB | 0.70, 0.72 GB | 1.8, 1.6 s |
| 100 million | For 30 billion | 1.031, 1.017 | 5,488, 5,034 | 749, 758 MiB | 4.99, 4.96 GB | **5.01**, 3.2 s |

The device bytes include the scrub and the summary's rewrites. The scaled runs replay three times as many blocks at their restart. The run of 5.01 s failed the limit of 5 s, at a load average of about 80 and before the log was prefetched. The restarts at 100 million are about twice those at 10 million, and I did not isolate the cause from the load. At 30 million, with 11,000 blocks to replay, a restart took 0.76 s.

A directory with 1.5 million transfers from the binary of 0.1.0 got its summary at the first start, and 0.1.0 then ran on it again.

The wait for background work after the ageing took 150 s for 100 million transfers, and again after the restart with the scaled cache.

## On a quiet machine

Commit 8024cc7 on a 32-core virtual machine with no steal time, one run each. No run had a violation.

The three single-replica ledgers were aged in memory, by up to 100 million transfers at a time and with a background budget of 1 GiB/s, and were then copied to the disk. The rate stayed near 0.9 million transfers/s up to 783 million. That ageing ran beside the other runs, and was stopped during each measured phase. Each measurement resumed its ledger with `bench --dir` and otherwise default settings, and put its load on 100,000 new accounts beside the 3 million. The baseline took 40 s with the default cache, and 92 s with the scaled one, which includes a flush.

| Transfers | Index, GB | Cache | p50, p99, ms | Index reads | Device bytes read | Cores | Peak memory, MiB | Restart, s | Blocks replayed |
|---|---|---|---|---|---|---|---|---|---|
| 10,002,432 | 0.12 | Default | 0.96, 1.97 | 0.057 | 906 | 1.05 | 404 | 0.65 | 113,000 |
| 100,003,840 | 1.30 | Default | 1.05, 2.26 | 0.160 | 1,451 | 1.13 | 545 | 1.04 | 110,000 |
| 783,228,928 | 11.78 | Default | 1.41, 3.29 | 1.114 | 5,293 | 1.44 | 589 | 0.98 | 101,000 |
| 10,002,432 | | Scaled | 1.27, 2.86 | 1.015 | 4,895 | 1.33 | 396 | 0.45 | 32,000 |
| 100,003,840 | | Scaled | 1.65, 4.63, invalid | 1.014 | 4,965 | 1.65 | 505 | 0.39 | 17,000 |
| 783,228,928 | | Scaled | 1.28, 3.16, invalid | 1.037 | 5,227 | 1.34 | 497 | 0.39 | 31,000 |

- **The restart does not grow with the history.** The earlier 3.2 to 5.0 s did not recur. At a load average of 100, 17,000 blocks alone took 0.6 s to replay, several times as long as here. A restart follows the blocks since the last snapshot, of which there were at most about 320,000. The default cache adds about 0.35 s once it is full, probably for reading its 128 MiB of filters.
- **The one read costs 0.3 to 0.7 ms at the median and 0.3 to 0.6 cores,** so p99 is 1.5 to 2.4 times that of a small ledger whose filters are all cached. The required 1.3 is missed. The read is serial with the commit, because no key may enter the log twice. The eviction is the worst case: a page cache of 2.6 bytes per transfer avoids the read.
- Every scaled run starts with the default cache and then restarts, so its peak memory includes that cache.

### The aged drain

`reference.toml` with this table, on 70.7 GB of disk. The run was valid.

```toml
[age]
transfer_count = 25_000_000
scaled_to_transfer_count = 30_000_000_000
evicts_index = true
```

| Phase | p50, ms | p99, ms | Ratio | Worst 5 s | Leader's index reads | Leader's bytes written |
|---|---|---|---|---|---|---|
| Baseline | 2.8 | 6.2 | | 1.22 | 1.19 | 466 |
| Outage | 2.9 | 7.3 | 1.16 | 1.53 | 2.36 | 2,137 |
| Drain | 8.2 | 19.4 | **3.13** | 3.53 | 0.01 | 50 |
| Next 60 s | 3.1 | 13.4 | **2.15** | 4.01 | 1.31 | 1,651 |

Each figure is the worst region's, and the last two are per transfer. The 19,834,839 transfers were final after 12.0 s, and remote reads were current 6.4 s later. Peak memory was 1.63 GiB, and a restart took 1.86 s. The index reads include the benchmark's status reads of held transfers, which on a new ledger add 0.4 to 0.5 during an outage.

**The ratio is missed, and the cause was not isolated.** No new ledger ran on this commit and machine. There are three candidates:

- The commit precedes the fix that keeps a replay's latencies out of the pacer's normal p99, and the paced removal of files. The drain was faster than a new ledger's 15 s, so the pacer did not slow down for this latency.
- At this scale the summary writes about 1.6 KB for each id, as at 30 billion. The backlog's 6.5 million ids arrive in seconds instead of hours, so 12 of 21 replicas still had background work at the heal, after the longest wait. A real outage leaves none, but a real drain's credits do cause that work afterwards.
- All 21 replicas share one disk, on which each cold lookup queues behind the others' writes.

### Replacing a replica

One region of 7 replicas with 3 million accounts and 20 million transfers, at 3,000 transfers/s. A follower was wiped. It began to install after 0.7 s, had verified 1.18 GB after 13.6 s, and had loaded the state after 13.9 s. The copy ran at a steady 90 MB/s, on the default budget of a shared host.

| 20 s windows | Baseline | First | Second | Third | Fourth |
|---|---|---|---|---|---|
| Local p99, ms | 3.48 | 5.55 | 3.49 | 3.28 | 3.89 |
| Ratio; in the worst 5 s | | 1.59; 1.96 | 1.00; 1.09 | 0.94; 1.01 | 1.12; 1.18 |

## With the archive

Two regions of one replica, 1 million accounts each, and 100 s at 30,000 transfers/s in requests of 10, 15% of them to the other region. The sizes are those of one replica's files after 3.0 million
transfers, and include the opening of the accounts. No archive was configured: it removes the log, and nothing else.

| For each transfer | Whole-byte index, 20 transfers a block | Bit fields, 64 a block |
|---|---|---|
| The log, which is archived | 54 B | 55 B |
| The id index's runs, with the credits' keys | 15.3 B | 12.6 B |
| The activity index | 7.3 B | 6.9 B |
| Block records and the header tree | 5.4 B | 3.2 B |
| Channels, checkpoints and sections | 0.3 B | 0.3 B |
| The index's summary, which begins at 89 million ids (calculated) | 3 B | 3 B |
| **Local** | **31 B** | **26 B** |

At 20 transfers a block the second column would be about 28 B. Sections with fingerprints added 9 B before. **The target of 16 B is missed.** A block costs about 80 B whatever it holds, so the figure
is about 50 B at three transfers a block, and further levels of the activity index add to it with age.

The floor of an exact index with 64-bit keys is 41.5 bits for a key in a run of 2^24, 24 for its position, and the filter and summary that spare a new id the runs: 12.3 B for each id, or 14 B for each transfer.
So 16 B needs everything else in the archive:

| Option | Saves | Why it was not built |
|---|---|---|
| Block records in the objects. Sections already have their hash | 4 to 25 B | The header tree's low nodes are computed from them. So a start, a consistency proof and the gateway's prefix proofs would depend on the archive |
| The activity index's leaves in the archive | 6 B | They are not certified, and each statement would make several remote reads |
| Final runs in the archive | 10 B | They are keyed by each replica's secret, so there are seven copies, and a false match of a new id would need the archive |

The auditor replayed that ledger's 8.9 million events in 10.1 s of CPU time, at a load average of 160. That is 25 times the events of a region at 30,000 transfers/s for each core.
Its export took 54 s, right after a restart, because replicas serve it at a low priority and the machine had no idle core.
