# The index behind feeds and statements

## Problem

A feed needs "the events of bank B after number n". A statement needs "the entries of account A from
time t" and A's balance at t. The log has all of it, but in block order: a scan decodes about 6
million transfers a second, so one statement over a day at peak rate would take most of a minute.

The index must cost the drain nothing. In the reference run each replica has 18 million funded
accounts, and executes 6.5 million credits and 6.5 million releases within seconds, on a disk that
21 replicas share. The budget was 500 MB of disk and 100 MB of memory per replica, no work on the
executor, and memory and restart time that do not grow with the history.

## Options

Only the last was built. The figures of the others are computed from the reference run's counts and
the existing formats.

| Option | Cost | Verdict |
|---|---|---|
| Stored entries per bank and account | 37 million entries at 40 bytes or more: 1.5 GB | Doubles the disk use |
| A back pointer in each account row | 8 bytes for 18 million rows is 144 MB, and execution must store the old pointer and balance for each event | Work and writes on the drain's path |
| The id index (`Index`), keyed by account | 37 million postings at 13 bytes: 480 MB before merges, and 55 MB of filters. A lookup returns all of a key's values, so its memory grows with a busy account's history. No opening balance | Over budget, and unbounded |
| Building only on the first read, or only on some replicas | Free until used, but the first statement waits for the whole history, or depends on a few replicas and on forwarding | The chosen index is small enough for all |
| Segments, and a tree of postings with balance changes | Measured below | Chosen |

## Design

- **Segments** are runs of blocks that weigh at least 1,024. Each stores running counts: height, time,
  holds sent and resolved per channel, and the length of each bank's feed. The feed needs nothing
  else, and its cursor is a plain sequence number, valid on every replica.
- **The tree** has a fan-out of 32. A posting is an account, one bit per child, and the net change.
  Merges keep their inputs, so every file is append-only and fits the snapshot's truncation rule. An
  opening balance is a sum over at most 31 nodes per level plus a scan within one leaf.
- **A statement follows `available`.** A hold is a debit and a refund a credit, so a release needs no
  posting. That removes a third of the postings after an outage, and closed statements never change.
  Open holds follow from the resolved counts.
- **A release names no account**, and the outbox discards resolved parcels. The indexer and the feed
  find its transfers in the blocks that held them. Holds resolve in order, so that scan is sequential.
  For a backlog, both [try the outbox first](batch-drain.md#the-first-feed-read).
- **Indexing pauses** during a drain and while the id index is behind. A reader then advances the
  index itself, only as far as its page needs. Scanning the unindexed tail for every page would have
  been quadratic after a drain.

## Measurements

`scenarios/activity.toml` (3 million accounts and a backlog of 1.1 million per region), and once with
twice that size. The 32-core machine was busy, with a load average of 27 to 65, so wall times vary.

| | 3 million accounts | 6 million accounts |
|---|---|---|
| Index, and the whole data directory | 12 MB of 289 MB | 18 MB of 549 MB |
| CPU time of the maintenance thread to index it again after a restart | 1.2 to 1.8 s | 3.0 s |
| First page of a quiet account: median; maximum | 1.9 to 3.4 ms; 7 to 16 ms | 2.7 ms; 12 ms |

That extrapolates to about 60 MB and 9 s of CPU per replica in the reference run. Run-length coding
stores the funding of consecutive accounts with equal amounts in almost nothing: 8 KB of leaves for
the first 4 million or so. Unequal amounts take about 7 bytes per account and level.

| Change, in order | Feed stream | Statement stream (`ndjson`; `csv`) | Load average |
|---|---|---|---|
| Read a page, then encode it | 304,000/s | 317,000/s; 325,000/s | 65 |
| Read the next page while one is encoded; 8,192 items a page instead of 4,096; cheaper amounts | 457,000 to 581,000/s | 478,000 to 683,000/s; 574,000 to 748,000/s | 27 to 30 |
| Read three pages of a feed in parallel | 389,000 to 488,000/s | 332,000 to 566,000/s; 465,000 to 746,000/s | 45 to 50 |
| The same build, with `curl` writing to `/dev/null` instead of a pipe | 585,000 to 781,000/s | 588,000 to 645,000/s; 751,000 to 810,000/s | 37 |

The machine's load hides the gain of parallel reads. They stay because the last row's feed used 2.3
cores for 3.0 µs an event, which two pipelined threads cannot supply. Statements did not change
between the last three rows, so their spread shows the noise.

## From 500,000 to over a million entries a second

On an 8-core virtual machine, streams ran at 460,000 to 900,000 items/s and pages at 240,000 to
360,000. The profile of a statement was flat, with no function above 8%. Per entry, roughly:

| Stage | CPU time | Limit of one thread |
|---|---|---|
| Scan: read, check and decode the 6.4 transfers that surround each entry | 1.0 µs | 1.0 million/s |
| Render and encode 300 bytes of JSON (camt.053 has 600) | 1.1 µs | 0.9 million/s |
| TLS and TCP, on each side | 0.3 µs | 3 million/s |
| Decoding in the Rust client | 1.0 to 1.3 µs | 0.8 to 1.0 million/s |

A stream ran at the speed of its slowest stage, and a paging client at that of their sum. Scanning
and encoding on the four background cores have a roofline of about 2 million entries/s. No local
optimization could give a factor of two, so the stages had to overlap and run in parallel.

The machine's speed drifted by up to 40% within minutes, which made some comparisons useless.
The figures are thousands of items/s in three runs, on the short history unless noted.

| Change | Without it | With it |
|---|---|---|
| The replica prepares a paging client's next pages (switched in one build) | Feed 258 to 282; statement 294 to 326 | 551 to 638; 571 to 657 |
| Two pages in the pipeline instead of one, each with its own encoder (one build) | Feed 871 to 938; `ndjson` 595 to 678; camt.053 436 to 481 | 924 to 1,116; 763 to 853; 545 to 593 |
| Four pages instead of two (long history, two runs) | camt.053 942 to 1,001 | 966 to 1,125, and at most 5% for the others. Not kept: it doubles a stalled stream's memory |
| Three threads scan a statement's segments (one build) | `csv` 867 to 956 | 1,235 to 1,760 |
| Three threads instead of two (long history, two runs) | `ndjson` 1,307 to 1,351 | 1,493 to 1,588 |
| The same threads for a small page, after 8 segments | 105 ms for 269 scattered entries; 22 ms for 48 | 61 ms; 14 ms |
| `Pager` overlaps the next download with decoding | Feed 559 to 700 | 667 to 836 |
| `Pager` also starts decoding the next page | Feed 624 to 638, with `Client` | 984 to 1,010 |
| Inlining the XML writer, so that constant paths are split at compile time | 388 ns an entry in a microbenchmark | 245 ns |
| `itoa` for amounts and account ids, sized buffers, one UTF-8 check for a whole reply | Not measured separately | |
| All, with the builds alternating | Feed 756 to 862; `ndjson` 828 to 879; `csv` 906 to 962; camt.053 716 to 828; feed pages 246 to 271; statement pages 313 to 364 | 1,300 to 1,429; 1,375 to 1,564; 1,410 to 1,660; 988 to 1,034; 702 to 805; 858 to 933 |

SHA-256 sums of every format, and of pages of several sizes, were equal before and after.

Wrong guesses:

- Encoding looked like the only limit. Parallel encoding gave statements 15%, because the scan was
  just behind it.
- The measurement had its own limit. `curl` writes to a pipe 4 KiB at a time, and both the feed and
  camt.053 stopped at 340 MB/s. The example now has it write to `/dev/null`, for both builds above.

### Readers and settlement

Encoding used the four permits of the threads that parse batches of transfers, at normal priority
and on any core. It now has its own permits, and large reads and all encoding are background work.
Local latency in ms at 500 transfers/s, in two runs, with the clients on the same 8 cores:

| Build | p99, no stream | p99, 1 stream | p50; p99, 4 streams |
|---|---|---|---|
| Before | 2.1 to 2.2 | 3.2 to 3.6 | 4.3 to 4.4; 14.7 to 16.0 |
| Parallel encoding, all at normal priority | 1.5 to 1.7 | 8.4 to 8.7 | 5.8 to 6.0; 18.4 to 19.0 |
| Parallel, at low priority | 1.5 to 1.6 | 3.2 to 3.6 | 0.9 to 1.0; 7.0 to 7.6 |

Three later runs gave 16.6 to 18.2 before and 8.6 to 9.6 after for 4 streams. Another three are
unusable: both builds had a p99 of up to 19 ms without any stream. With the four `curl` processes
kept off the commits' cores the p99 was 4.0 to 4.7, against 2.0 to 2.5 without streams. The rest is
probably TLS, which still runs on the HTTP threads.

## What is slower

- One client that requests, decodes and then requests again gets 560,000 to 600,000 events/s in
  the long history. Its own download and decoding are then the limit.
- A history of unbatched transfers has about four in a block, and each block costs about 5 µs. A
  correspondent account's statement of 40 s of them was read at 350,000 to 470,000 entries/s.
- An account with one entry per segment pays for decoding the whole segment each time.

A stored per-bank copy of the entries would fix the last two, at the disk cost of the first option.
