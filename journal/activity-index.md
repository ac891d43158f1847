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

## What is slower

- One client that requests, decodes and then requests again gets 186,000 to 262,000 items/s.
- A history of unbatched transfers has about four in a block, and each block costs about 5 µs. One
  page of it was read at about 150,000 events/s, and a correspondent account's statement at about
  200,000 entries/s.
- An account with one entry per segment pays for decoding the whole segment each time.

A stored per-bank copy of the entries would fix the last two, at the disk cost of the first option.
