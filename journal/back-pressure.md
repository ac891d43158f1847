# Back-pressure, fairness and status changes

`docs/contributors/back-pressure.md` has the resulting table. The gaps below were found by reading every queue's
producers, not by an observed failure. No change here was timed by itself: the machine's load
average was 15 to 180 on 32 cores.

## What was unbounded

The first design had unbounded channels, on the argument that each producer bounds what it has
outstanding. That held for the log, the executor's blocks and deliveries. It failed here:

| Gap | Why the upstream bound did not hold |
|---|---|
| Submissions and reads in the node | Cancelling an HTTP request dropped its admission permit, while its work stayed queued until the deadline. A client with a short timeout had no limit |
| Executor to mirror and gateway | The executor waits for neither, and a restart replays seals at full speed |
| Messages from peers and regions | The readers decoded as fast as the network delivered |
| Memtables of the id index | A backlog removed the maintainer's pacing, but never slowed the inserts |
| Calls from other regions | Unlimited, and proofs ran in line with remote account reads |

## Block, drop or refuse

| Option | Decision |
|---|---|
| Bounded channels that block the sender | Not built. The actors form cycles (node, executor, gateway, node), so they can deadlock, and a blocked mirror would stop settlement |
| Credits from the mirror and gateway to the node | Not built. It cannot deadlock, but settlement would still wait for data that can be recomputed |
| Limit by message count | Not built. One seal's changes are anything from 0 to about 3 MB |
| Charge bytes, and drop what the protocols already recover | Chosen for views, account changes, signatures, mirror messages and calls |
| Stop reading the connection | Chosen for consensus messages only. Waiting for the mirror there would delay heartbeats |
| End the session | Chosen between regions, because a lane promises no gaps within a session |

A cancelled request now runs to its end. Spawning every handler would do that at the cost of a task
for each request, so the handler is spawned only when its future is dropped early. With that spawn
removed, the retry storm test sent 4 MiB attempts for 90 s without one 429. With it, eight
attempts fill the bank's share.

## Fairness among banks

A fixed quota for each bank would cap a lone bank at a 42nd of the queue, so capacity uses the
dynamic threshold of the HTTP pools. Round robin by request would give a bank with full batches
8,192 times the service of one with single items, so the order is start-time fair queueing by
weight. A bank's finish time outlives its last item: otherwise two clients with one full batch at a
time would always look idle, and could starve a backlogged one.

The test pauses the followers, lets bank 1 and then bank 2 fill their shares, and resumes. In
arrival order, bank 1 got heights 19 to 36 and bank 2 got 37 to 44. With the fair queue, bank 2's
fourth batch precedes bank 1's ninth.

The outbox was at first shared, and one bank could fill it. The state machine now counts each bank's
unresolved holds in an array indexed by bank, which costs one increment for each hold and one decrement
for each release. A lone bank is refused at half of the limit; a fixed share for each of 14 banks
would refuse it at 7%. The request itself counts, or one batch could take all that is free. A mixed
batch is refused whole, so that a 429 always means that the request changed nothing.

## Slow reads

A status read of an old transfer decodes a block of up to 8,192 items and rebuilds its tree, on the
async worker. Handing each such read to a blocking thread would let one bank's 4,096 reads occupy
all 512 of them. Instead a read first runs against the cache. On a miss, one thread loads the block
in the bank's turn, and the read restarts. Proofs use the same thread. A large account lookup must
see one height, so it cannot be split; the executor runs one at a time, after the blocks that wait.

Every poll of the node scanned all tickets, and every read grant scanned all granted reads. Placed
tickets now have an index by height, and expiry scans run every 50 ms.

## Account status changes

A freeze had no id, and the Rust client retried it, so a delayed first attempt could undo a later
unfreeze.

| Option | Decision |
|---|---|
| Never retry | Not chosen. The caller could never learn the outcome, and the delayed attempt would still apply |
| A version on each account, compared and set | Not chosen. A retry whose first attempt applied would be reported as a rejection, and rows have no room for it |
| An id, like every other write | Chosen. The existing index removes duplicates. A caller that abandons an unknown outcome can still see it apply later, as with a transfer |

The operator's freeze is the fourth value of the row's two status bits, so it costs no memory.

## The flapping scenario

One run of `zledger bench scenarios/flapping.toml` with a release build, at a load average of 120 to
180:

| Measure | Result | Limit |
|---|---|---|
| Violations, among 4,889,979 transfers and 676,198 account reads | 0 | 0 |
| Autonomous entries at each end, sg-fra; sg-va | 1; 2 | 1 to 10 |
| Oldest hold | 31.9 s | 60 s |
| Final drain | 29.6 s | 45 s |
| Local p99 over baseline, in sg, fra and va | 4.49, 3.18, 4.38: **failed** | 2 |

The baseline p99 was 345 to 385 ms and the load generator's own p99 delay while the links hovered
was 338 to 627 ms, so the ratios say little about the ledger. They need a run on an idle machine.
The hold age and the drain time both follow the 30 s flush interval of an autonomous link.

## Clients that are idle, slow or gone

| Fault | Fix | 0.1.0 | Now |
|---|---|---|---|
| 1,100 idle TCP connections | A full pool of handshakes evicts instead of waiting | The next client waited 5.8 s | 15 to 31 ms; 26 to 72 ms with 5,000; 46 to 102 ms with none |
| 24 resends of 3,000 scattered ids, whose clients leave after 0.1 s | The handler has its own task, and checks a flag before each block | 4.3 s of CPU in the next 3 s | 0.1 s, as when idle |
| 64 camt.053 streams that are not read | A write timeout of 30 s | 1,464 MiB and the bank's whole share, still held after 65 s | The share is free after 30 s. Memory fell from 1,658 to 944 MiB by 65 s |

One run each, of one replica with 1.5 million transfers on a busy machine, over HTTP/1.1. The new
binary was a dev build.

- Evicting the oldest handshake at once would make a burst of real clients evict itself. So one that
  has sent its ClientHello is kept for 1 s, and the busiest source address loses first.
- hyper does not poll a body while the client's window is closed, so a body cannot time itself out.
  Closing the connection would fail the other streams on it. The stream's task is dropped instead.
- Dropping a cancelled handler at once frees its permit while the node still queues its work. It is
  dropped at its next wake-up. A handler that blocks its thread never saw the closed connection,
  because hyper polled both in one task.
- A stream still holds about 25 MiB until its timeout, so one bank can keep 1.6 GiB in use.

## The bound of each queue

| Queue | Bound | At the bound |
|---|---|---|
| Requests in flight, and the leader's submissions | [The API's limits](../docs/banks/api.md) | 429 |
| Replies that are not yet read | Their bytes, and their number; see [the API's limits](../docs/banks/api.md) | 429; the connection is closed |
| Large ISO 20022 messages being parsed | 4, and 2 of one bank | Banks take turns |
| Consensus: messages from one replica | 16 MiB | The connection is not read |
| Leader: uncommitted blocks | 1, or 2 with `overlap_rounds` | Submissions wait, and form the next block |
| Leader: incoming channel batches | 24 MiB of holds plus 4 s at the rate at which they are applied, and at most 48 MiB | The sender's window stays closed |
| Leader: outgoing holds | The rate that its own drain pacer allows, and one window in 500 ms | They wait in the outbox |
| Leader: a backlog that it loads during an outage | 256 MiB, while 2 GiB are available | The drain reads the rest from the outbox |
| Leader: messages to followers that a commit does not need | 10 ms | Sent as one batch; at once if a commit is late |
| Follower: channel batches that arrive ahead of their block | 32 MiB, for 10 s | The oldest are dropped, and arrive with their block |
| Log writer | 32 MiB that are not yet durable | A follower drops appends; a leader stops committing |
| Executor: blocks | 2 MiB | They wait in the log |
| Feeds and statements | 4 pages are read and 4 encoded at a time. A stream is at most 5 pages ahead of its client | Reads take turns |
| Id index | 16 unflushed memtables, and 56 whose flush a drain has postponed | Execution waits |
| Uncached reads | 32 at a time | Banks take turns |
| Snapshots | One at a time, in memory | The next is postponed |
| Lookups in old blocks | 8 at a time, at low priority | Banks take turns |
| Large old blocks without an [outline](../docs/contributors/storage.md), other regions' proofs, and backup pages | One at a time | 429 once too many wait |
| Lines for standard error | 4 MiB | Dropped and counted |
| Recorded credentials | 65,536 | The command is rejected |
| Gateway: heads; signatures and routed messages | 64 MiB each | Dropped; superseded or retransmitted |
| Gateway: messages from or to one region | 64 to 128 MiB | The session ends, and the next resumes from the cursors |
| Executor: digests of all accounts, and queries for them | 64 MiB | Dropped and retransmitted |
| Mirror: account changes; messages | 64 MiB each | Dropped; covered by a scan or retransmitted |
| Mirror: a follower's account changes in a drain, which it encodes only afterwards or as the leader | 144 MiB, divided by the number of regions | The oldest are dropped, and covered by a scan |
| Mirror: one region's pushed changes that await a checkpoint | 4 MiB | The oldest are dropped, and pulled again |
| Mirror: changes pushed to one region | 128 KiB that may not have arrived | Not pushed; the region pulls them |
| Heads to one region | A window of at least 32 KiB or one head, which grows while they meet no queue | A later head replaces them |
| Missed checkpoints, to lagging regions | A rate of at least 32 kB/s and two checkpoints a second, which grows while heads meet no queue | They stay on disk |
| Calls from other replicas and regions | 16,384 | Dropped; the caller times out |
| Messages to one replica | 64 MiB | Dropped. Consensus retransmits, and a forwarded write ends as `outcome_unknown` |

Leader changes, connection events and probe replies are limited only by their rate.

## The bounds of the HTTP server

| Limit, for each replica | Value |
|---|---|
| Items in a batch, bulk issuance, lookup or ISO 20022 message | 8,192 |
| Body of those requests; of any other | 8 MiB; 16 KiB |
| Headers of a request | 16 KiB in HTTP/2; 32 KiB in HTTP/1.1 |
| Connections | 8,192; fewer under a [low limit on open files](../docs/operators/deployment.md#sizing) |
| Requests whose replies are not yet read, refusals included | 81,920 |
| Single writes in flight | 32,768, each counted once more for every 2 KiB |
| Batches, bulk issuances and ISO 20022 messages in flight | 64 MiB of bodies, each counted as at least 4 KiB |
| Lookups, reconciliation reports and audit reads in flight | 8 MiB of bodies, each counted as at least 64 KiB |
| Feed and statement requests in flight, open streams included | 128, of which 4 read a page at a time |
| One credential's items in those, counting each page's `limit` and 5 pages for a stream | 196,608, which is 24 full pages |
| Other reads in flight, proofs of transfers included | 8,192, counted like single writes |
| Replies to batches and ISO 20022 messages, and those of 4 KiB or more to lookups and other reads | 256 MiB. An item counts as 1 KiB, as 256 bytes with `receipts=shared`, and as 2 KiB in a message |
| Reads, proofs and resends that wait for the first read of a large old block | 1,024 |
| At the leader, waiting writes of up to 64 items; of more | 262,144 items each |

From the connections on, the credentials of one role may hold at most as much as remains free, so at
most half, and a role that holds nothing is always admitted. Revoked and unrecorded credentials take
nothing from their role, except the recovery operator's.
An excess connection is closed, and so is one with a request beyond the share of
unread replies. Any other excess request gets 429 with `Retry-After`. A request that its client cancels
stops after its present step, and counts until then; a write may still be recorded. A reply is aborted
if its client reads less than 256 KiB of it in 30 s, which can close its connection. Of 2,048 pending
TLS handshakes, a new one closes the oldest from the address that has the most.
