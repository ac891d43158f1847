# Figures of single interfaces and tools

These were measured during the work on releases 0.1 and 0.2, each on the build of its own change and
mostly on a loaded machine. They were spread over eight pages of the manual, where a reader could not tell
which were current. The manual now has one summary in [performance.md](../docs/performance.md), and this
entry keeps the whole tables with their conditions.

## Feeds and statements

```sh
cargo build --release --bin zledger --example measure_activity
target/release/zledger bench scenarios/activity.toml --dir history
target/release/zledger dev up --dir history --replicas 1 &
target/release/examples/measure_activity history/cluster.json sg:9:214286
target/release/examples/measure_activity history/cluster.json sg:9:214286 --stream-counts 0,1,4
```

For the long history, use `scenarios/activity-long.toml` and the account `sg:10:214286`. The figures
are the ranges of three runs on an 8-core AMD EPYC virtual machine, which also ran the client and
the other regions. Its speed varies by about 30% between minutes.

| One reader, in items/s | `activity.toml` | `activity-long.toml` |
|---|---|---|
| Transfers in the history; events in the feed; entries in the statement | 3.5 million; 775,000; 346,000 | 24.6 million; 11.9 million; 7.3 million |
| Feed as `ndjson` | 1,300,000 to 1,430,000 | 1,270,000 to 1,400,000 |
| Statement as `ndjson` | 1,370,000 to 1,560,000 | 1,360,000 to 1,600,000 |
| Statement as `csv` | 1,410,000 to 1,660,000 | 1,680,000 to 1,960,000 |
| Statement as `camt053`, without business dates and `TxsSummry` | 990,000 to 1,030,000 | 990,000 to 1,010,000 |
| Feed in pages of 8,192, decoded by the Rust `Pager` | 1,090,000 to 1,230,000 | 920,000 to 1,060,000 |
| The same with one `Client` call at a time | 700,000 to 810,000 | 560,000 to 600,000 |
| Statement in pages of 8,192, decoded by the Rust `Pager` | 1,280,000 to 1,330,000 | 1,130,000 to 1,280,000 |
| The same with one `Client` call at a time | 860,000 to 930,000 | 680,000 to 790,000 |
| First page of an account with at most 20 entries, from the page cache | At most 8.2 ms | Median 4.4 to 4.9 ms, at most 12.1 ms |

While it streams the 7.3 million entries as `camt053`, over 4 GB, the replica's resident memory
rises from about 255 MiB to a peak of 347 to 393 MiB.

Large pages are read and encoded at low priority, and on 8 or more cores only on the half that
commits do not use. With 500 local transfers/s:

| Streams at full speed | Local p50 | Local p99 |
|---|---|---|
| None | 0.9 to 1.4 ms | 2.0 to 3.5 ms |
| 1 | 1.1 to 1.5 ms | 4.1 to 5.5 ms |
| 4 | 1.3 to 1.7 ms | 8.6 to 9.6 ms |
| 4, whose `curl` processes also keep off the commits' cores (`taskset -c 4-7 nice -n 5`) | 1.2 to 1.6 ms | 4.0 to 4.7 ms |

Entries are derived from the blocks, so a read is slower if few of their events are the reader's:

- A correspondent account's short statement in a history of unbatched transfers gets 350,000 to
  470,000 entries/s.
- An account whose entries are far apart takes about 0.3 ms for each: 61 ms for a page of 269.

## Batches and lookups

CPU time of the serving replica, for one request at a time against `dev up --replicas 3`. The release
build ran on a busy 32-core AMD EPYC, after `transfer import` of 3 million transfers.

| Request | 1 item | 8,192 items |
|---|---|---|
| New transfers; with `?receipts=shared` | 1.2 ms | 60 ms; 30 ms |
| Lookup of accounts | 0.5 ms | 10 ms |
| Lookup of old transfers that were sent together | 2.5 to 4 ms | 40 ms |
| The same, drawn from the whole history | 2.5 to 4 ms | 0.5 to 0.9 s |
| Resend of those | 3 to 4.5 ms | 1.5 to 2.3 s |

## Imports

Release 0.1.0, which verified no receipts, against `dev up --regions sg,fra --replicas 3`, one run each, on a 32-core machine
with a load average of 35. The transfers had no `id` column.

| Command | 100 rows | 1,000,000 rows | The command's CPU time for those |
|---|---|---|---|
| `time zledger account import FILE` | 0.07 s | 6.8 s | 3.5 s |
| `time zledger transfer import FILE` | 0.07 s | 12.1 s | 5.6 s |

Validating the million transfers took 346 MiB of memory.

## ISO 20022

Medians on a shared 32-core AMD EPYC with a load average of 45 to 60. The first table is one thread
of `cargo run --release -p zledger-iso20022 --example measure_translation`, in two runs.

| Work | Time |
|---|---|
| Parse 1 payment, 1 KB | 19 µs |
| Parse 8,192 payments, 5.3 MB | 149 to 173 ms |
| Refuse a DTD, or 8 MiB of nested elements | 0.07 to 0.15 ms |
| Refuse 8 MiB of empty elements | 140 to 200 ms |
| Encode 1,000 statement entries | 0.8 to 1.9 ms |

The second is one HTTPS client of `dev up --replicas 3`, built with the dev profile, that alternates
between the two routes with new local payments.

| Request | pacs.008 | JSON |
|---|---|---|
| 1 payment, 300 times | 4.0 ms | 2.6 ms |
| 8,192 payments, 7 times | 255 ms | 43 ms |

A 3 MB document of 498,000 empty elements raises a replica's peak memory by 91 MiB. While eight
connections of one bank repeat it, another bank's p99 for batches of 100 transfers is 1.6 times normal
(the median of 1.4, 1.6 and 2.5, at a load average of 42 to 135).

A message also costs three linearizable reads: of the directory, of its debit accounts, and of the ten
attempt ids of each payment. The figures above exclude the last, and the business dates of a statement.

## The auditor

A release build, on a 32-core AMD EPYC under other load. The small history has 3 regions, 3 million
accounts, 1.5 million cross-region transfers and 6.06 million events. That of
`scenarios/reference.toml` has 96 million events.

| Command | History | Time | Peak memory | Disk |
|---|---|---|---|---|
| `export` | Small | 1.7 s | 52 MiB | 169 MB, 28 bytes per event |
| | Reference | 27.8 s | | 2.5 GB |
| `replay` | Small | 1.7 to 2.5 s: 2.4 to 3.6 million events/s | 517 MiB | 156 MB of temporary files |
| | Reference | 43.1 s: 2.2 million events/s | | |
| `verify-receipt --cluster` | 400,000 receipts in 4,000 replies | 8.4 s | 30 MiB | |

## Isolation

The normal bank's p99 during 15 s of abuse, divided by its p99 in the 15 s before, in each of three runs
of `checks/isolation/run --runs 1 --abuses ...`. Account openings continue until a limit refuses them.
The normal bank sends 500 transfers/s, and 40/s each of batches of 100, cross-region transfers and new
connections. A release build and all clients ran on one virtual machine with 32 AMD EPYC cores.

| Abuse | Transfer | Batch | Finality | Connection | Peak RSS, MiB |
|---|---|---|---|---|---|
| Rejected transfers | 1.01, 1.10, 0.89 | 0.99, 1.04, 0.98 | 1.02, 1.01, 0.99 | 0.92, 1.00, 0.92 | 186 |
| Account openings | 1.03, 1.02, 1.79 | 1.03, 1.00, 1.65 | 1.00, 1.00, 1.19 | 1.01, 1.01, 1.04 | 283 |
| Large XML | 1.02, 0.96, 1.07 | 1.05, 1.00, 1.08 | 0.99, 1.00, 1.00 | 0.99, 0.96, 1.05 | 181 |
| Idle connections | 1.01, 1.16, 0.86 | 0.98, 1.13, 0.93 | 1.02, 1.01, 0.98 | **2.29**, 1.59, 1.02 | 144 |
| Unread streams and resends | 1.44, 1.13, 1.25 | 1.52, 1.10, 1.25 | 1.05, 1.02, 1.03 | 1.20, 1.13, 1.17 | 449 |
| Cross-region flood | 1.19, 1.50, 1.20 | 1.13, 1.30, 1.07 | 1.11, 1.11, 1.08 | 1.07, 1.13, 1.10 | 239 |

The normal bank saw no error, and every median is below 2. The flood of local transfers was not measured.

Only the first run had an uncontended host, with a normal transfer p99 of 8.5 to 9.7 ms. In the others
it was 8.4 to 67 ms, which can hide a slowdown. That first run has the one miss: beside idle
connections, a new connection's p99 rose from 14.9 to 34.1 ms.

## Storage

Ranges over three runs on a 32-core AMD EPYC virtual machine with ext4, shared with compile jobs. Reads come from the page cache.

```sh
cargo run --release -p zledger-storage --example storage_benchmark -- index   # or derived, sync, read
```

| Operation | Result |
|---|---|
| Append a 500 B record | p50 0.3-0.4 us, p99 10-13 us |
| Index insert, in batches of 1,000 | 20-29 ns per pair |
| Index of 14 million pairs | 13.5 B per pair, 11 runs, 2.5-3.8 s of maintenance |
| Negative lookup in those 11 runs, 8 threads | 0.84-1.05 us |
| Positive lookup | 4.4-5.8 us |

With 18 million accounts on that machine, a base has 180 MB and loads in 1.4 s. A follower of three replicas answers 1.9 s after a restart that follows 15 s of light load, and 7.6 s after one at the end of a burst of 6 million transfers. `cargo run --release -p zledger-state --example measure_replay` times encoding and loading.

## Recovery of a lost region

Three regions of 7 replicas, with 200 ms round trips, each take 3,000 transfers/s, two thirds of them for other
regions. After 30 s, one region with `backup follow` loses every disk, and a test runs the
runbook's procedure while the others stay under load. Three runs of a debug build, with
data in RAM, on one 32-core machine at a load average of 38 to 60:

| After the loss | Runs |
|---|---|
| Every replica is ready | 4.1, 4.3, 3.9 s |
| Every direction has settled a new transfer | 6.0, 6.8, 5.6 s |
| `reconcile --require-final` passes, with no hold left | 8.7, 11.1, 10.0 s |
| Acknowledged transfers that were lost and had to be resent, of about 90,700 | 120, 120, 60 |
| Indeterminate holds | 5,120, 5,080, 5,100 |

These runs precede the approval's wait for a silent link; [readmission-checks.md](readmission-checks.md#the-runbook-on-3-x-7) has later ones.
The times exclude people's decisions and the copying of the backup. They grow with the history, which the
request, `readmit` and each restore execute.

```sh
cargo test -p zledger --test cluster backup::drill::reference -- --ignored --nocapture
```

## The summary of earlier builds

The manual had this table until release 0.4.0. Its figures are from earlier builds, mostly on a loaded machine.

| Work | Result |
|---|---|
| One reader of a feed or statement | 1.3 to 2.0 million items/s as `ndjson` or CSV; 1.0 million as camt.053; a median of 211,000 in Python (166,000 to 392,000) |
| Local p99 beside four such streams, at 500 transfers/s | 8.6 to 9.6 ms, against 2.0 to 3.5 ms without |
| First page of a [listing](../docs/banks/listings.md), among 1 million and 28 million transfers (`measure_activity --listings`) | 20 transfers: 1.8 to 2.6 ms and 1.4 to 3.2 ms. 8,192: 47 to 56 ms and 42 to 46 ms |
| CPU time for a batch of 8,192 transfers | 60 ms; 30 ms with shared receipts |
| Reads, resends and proofs of old transfers on one replica (`old-queries.toml`) | 20,000/s on 8 cores, at a local p99 ratio of 1.2. **Beside a drain of 21 replicas on 32 cores, 10,000/s per region did not finish in 7 minutes** (`reference-queries.toml`) |
| Single transfers at 2 and 3.5 times a replica's capacity ([method](overload.md)) | It keeps 100% and 86% of its goodput, but **requests queue for 1.5 to 3.2 s** |
| CPU time for a lookup of 8,192 old transfers | 40 ms if they were sent together; 0.5 to 0.9 s if scattered |
| A pacs.008 with 1 payment; with 8,192, in release 0.2.0 | 4.0 ms; 255 ms, against 2.6 ms and 43 ms as JSON |
| `transfer import --label` of 100 rows; of 200,000, in a development build on `dev up --regions sg,fra --replicas 1` at a load average of 30 to 66 | 0.06 to 0.12 s; 3.4 to 6.0 s, with 2.1 to 2.5 s of the command's CPU time |
| `audit export` and `replay` of the reference history, 96 million events | 27.8 s and 43.1 s; 2.5 GB |
| A bank's p99 beside an abusive bank, `checks/isolation/run` | Medians of 0.9 to 1.6 times normal; 2.3 in the worst run |
