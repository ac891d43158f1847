# The benchmark's checker and load generator

## Problem

The reference run has about 21 million transfers and 54 million accounts. Every answer must be
checked from the clients' record alone, on the machine that also runs 21 replicas. The generator
must not show in a p99 of a few milliseconds.

All figures are from a 32-core AMD EPYC VM that was shared with builds and other runs (load average
12 to 45), so they are noisy.

## Checking: verify the stated order instead of searching for one

| Option | Result |
|---|---|
| A general linearizability search per account | Not built. A transfer touches two accounts, so histories do not partition by account, and half of all transfers credit one of two hot accounts |
| Compare only final balances and totals | Not built. It misses a stale read, a debit accepted without funds that later credits cover, and a changed position |
| Sort by the positions in the replies, and verify that order | Chosen. One sort and one pass per region |

Real time gives each transfer two monotonic bounds: the latest scheduled arrival at or before its
position, and the earliest reply at or after it. A read's window of positions is then two binary
searches.

Clients never see the position of an incoming credit or a refund. The replay therefore splits a
balance into an exact ordered part and an unordered part that never decreases, and bounds the
latter. Three details came from asking how the bounds could be too loose:

- A refund becomes possible only after its own hold's position. With a time bound alone, an
  overdraft to a closed account would fund itself.
- The lower bound on a hot account would stay near zero, because only sampled transfers are seen to
  settle. Each read now raises the bound for all reads that start after it.
- The Rust client sends `min_checkpoint` by itself, which would hide a region whose number goes
  backward. Remote reads bypass it, go to a random replica, and only one in ten sends the parameter.

### Reads: cursors instead of an unordered sum

The unordered part still serves the check of funds, but a review found it too loose for reads. It
accepted any `held` up to the sum of all holds ever made, half a credit, a refund that left its hold
in place, and a status read that contradicted an account read. Channels are consumed in order, so a
region's state is really a vector: one cursor over its own transfers, and two for each other region.
A read of an account is now solved for those cursors by bisection with interval narrowing, and a
status read bounds them directly. One sweep over all regions by invocation time carries the lower
bounds forward, also across regions: resolved implies decided, and decided implies applied.

Keeping every feasible vector would make the check complete, but the set grows with each ambiguous
read of a hot account. The sweep keeps the lowest value of each cursor, which is sound. A test
compares the search with full enumeration, and planted violations cover each case above.

With two hot accounts that take half of all reads, 2,583 of 58,789 local reads (4.4%) and 1,866 of
11,427 remote reads exhausted the budget of 512 boxes. The sweep took 3.6 s there, in a dev build.

### Cost

These figures predate the cursors. A transfer takes 72 bytes, in fixed chunks so that an append never copies. At a third of the
reference scale with one replica per region (18 million accounts, 6.7 million transfers):

| Stage | Time |
|---|---|
| Open and fund | 7.3 s |
| Submit 6.6 million backlog transfers | 4.3 s |
| Look up all transfers; 2.4 million balances | 4.3 s; 0.9 s |
| Compute the metrics and check | 1.8 s |

The process peaked at 1.5 GiB.

## Pacing: a timerfd, not a thread

Tokio's timer rounds up to a millisecond, so it was not tried. The first version had a second thread
per shard that slept in the kernel and spawned each request. A per-thread CPU count showed that this
thread cost about 30 us per request, most of it in the kernel. The second version puts a timerfd in
the shard's own epoll set, which saves one wakeup per request.

One region of three replicas, 6 s of load, run alternately:

| Rate | Pacing | Generator CPU, s | Send delay p50, ms | Send delay p99, ms |
|---|---|---|---|---|
| 3,000/s | Thread | 2.9, 3.2, 2.9 | 0.10, 0.52, 0.10 | 0.65, 5.02, 0.87 |
| 3,000/s | timerfd | 2.3, 2.6, 2.2 | 0.07, 0.09, 0.06 | 0.72, 0.88, 0.20 |
| 30,000/s | Thread | 22.1, 21.3, 21.6 | 0.51, 0.21, 0.16 | 3.99, 2.84, 2.56 |
| 30,000/s | timerfd | 18.4, 17.4, 18.0 | 0.18, 0.07, 0.11 | 2.74, 0.96, 1.76 |

The thread version is the parent of the commit "Pace the load with a timerfd instead of a second
thread". What remains is about 100 us per request. In a profile of the thread version's sending
thread, 55% was in the kernel, 29% in context switches and wakeups alone, and no function of the
generator or the client was above 3%. The reference load therefore costs about one core.

## Finality: a wrong first figure

The first run of `small.toml` reported a baseline cross-region p99 of 12 to 15 s. The ledger was
not slow: the `cut` directly after the baseline stranded the transfers of its last round trip, which
are over 1% of an 8 s phase. Such a transfer now counts with its age at the cut. Dropping it instead
would hide a transfer that really was stuck.

Polling every held transfer would add more requests than the load has. Because a channel resolves in
order, the probe looks up only the oldest two samples per destination, all of one bank, in one
request every 10 ms.

## What the check of reads can miss

Clients do not learn the position of an incoming credit, a release or a refund. So a read must equal some
prefix of the region's own transfers plus some prefix of each channel, and no prefix may shrink. Every
reported violation is real, and final balances are exact. The check of reads can miss one if several
prefixes give the same balances, if a hot account has thousands of uncertain events, or if over 32
requests lie between two contradicting replies.
