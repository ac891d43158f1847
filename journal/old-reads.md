# Reads, resends and proofs of old transfers

## Problem

A drain must keep its ratio beside 10,000 such queries a second per region, with none refused, and one replica must answer 20,000. The clients send all of them to the
leader. With [outlines](batch-drain.md#reads-of-old-transfers) alone, 3,000 a second got 1,106 refusals in their first 5 s, at a p99 of 2.4 s. Three causes were visible in the code.

- The first read of each large block, every read of a small one, and every proof ran on one thread, which also waited for the device.
- A proof took 64 KiB of a pool of 8 MiB, so 128 were in flight at most. One that needs the other region takes a round trip.
- A query made 114 read calls: binary searches and tree paths, at two calls for each item.

## The roofline

For a settled hold of a backlog, by calculation from the [codecs' figures](batch-drain.md#measurements):

| Part | Status read or resend | Proof |
|---|---|---|
| HTTP/2, TLS and JSON, as for a single transfer | 50 us | 60 us |
| Decoding and hashing subtrees of 128 events | 35 us | 70 us |
| Read calls and two changes of thread | 15 us | 30 us |
| From the device: a page of the id index, two of the log, one of the results | 16 kB | 16 kB, and the release's commands |

So the mix takes about 120 us, and 20,000 a second take 2.4 cores. The device's bytes end once the backlog's 60 B per transfer are cached.

## Options

| Option | Result |
|---|---|
| **The activity indexer prepares the outlines** of blocks with many requests | Chosen. It has decoded the block anyway. Offsets come from serialized sizes, which replaced the second parser |
| The executor prepares them, or stores the offsets | Not built. It would also serve a history beyond 13 million events and after a restart, but costs every replica's execution |
| **Executed resolutions and outcome indexes stay in memory** | Chosen. A settled hold's status needs no search and no second block |
| The status from the copy of the outcome stream | Not built. It is verified too, but a verdict or a cancellation can end a hold otherwise |
| **A shared cache of verified subtrees** | Chosen. A request read its subtree twice, before and after its ReadIndex |
| **A pool of 8 threads at low priority** for all hashing of old events | Chosen. With 21 replicas on a host, each has only 3 HTTP threads, which every local transfer passes twice |
| **An excerpt reads only its part of the record** | Chosen. The subtree's root verifies it, in place of the record's checksum |
| Subtrees of 32 events | Not built. It saves 20 us, and takes four times the memory |
| No ReadIndex for a final status | Rejected: a later transfer from another region can make the id ambiguous, and a revocation must be seen |

A resend's latency also counted as local latency, so slow resends would have slowed the drain. It no longer does.

## Measurements

2 x 1 replicas, release builds, and 3,000 mixed queries a second in one region after a drain of 2 to 3 million holds. The machine had a load average of 40 to 120, which inflates CPU time
several times over, so only the counters compare. One run each.

| Each row adds to the previous one | Read calls per query | Refusals in the first 5 s |
|---|---|---|
| Outlines | 114 | 1,106 |
| Prepared outlines, the caches and the pool | 21 | 0 |
| A part of the record | 17 | 0 |

The changes of the second row were not measured separately. In its profile the pool has 38% of the queries' CPU time, of which SHA-256 is 14% and the kernel 27%. The rest is flat.

A wrong guess: that 10,000 ReadIndex requests a second would saturate the consensus thread. Under write load their heartbeats already share the appends' packets.

A few hundred replies of 503 in each drain were the load generator's own remote reads with another region's `min_checkpoint`, which must be refused. They no longer count.

## On an idle machine

Release builds on a 32-core AMD EPYC virtual machine, one run each. The build also had the [load shedding](overload.md).

| `old-queries.toml`, 1 x 7 | Baseline | 10,000/s | 20,000/s |
|---|---|---|---|
| Local p99, ms; its ratio | 3.96 | 4.59; 1.16 | 4.68; **1.18** |
| The queries' p99, ms | 4.3 | 4.9 | 5.1 |
| Refused; failed | 0; 0 | 0; 0 | 0; 0 |
| The leader's cores | 1.6 | 5.2 | 8.0 |

So one replica answers 20,000 a second. That history has only local transfers, and its pages were cached by the second phase. A query takes 320 to 360 us, which is nearly three times the roofline. In the busy
machine's profile, a quarter of the HTTP threads' time was in the kernel's wake-ups and context switches.

**Open: `reference-queries.toml` did not finish within 420 s,** at 22 busy cores on average, and so has no report. The same scenario without the queries took under 300 s. The likely cause, which is not confirmed:
10,000 queries need about 3.6 cores of each leader, two of them on its 3 HTTP threads, which the live load already uses. Local latency then holds the pacer at its floor. The next steps are
to send status reads and proofs to the followers, which the clients now do [without meeting the ratio](client-load.md#a-drain-beside-queries), and to let a lookup thread take several jobs for each wake-up.

In that run without the queries, the drain took 22.8 s, and:

| From the drain's end | f53e5c2d, on another machine | This build |
|---|---|---|
| A bank has read its feed, s | 21.2 | **9.1** |
| Remote reads are current, s | 6.0 to 8.3 | 3.6, with mirrors that wrote three times as fast |
| p99 ratio afterwards; its worst 5 s | 1.84; 2.10 | 1.52 to 1.63; 1.72 to 1.85 |

The faster mirrors were a temporary switch, and are not on main. They still miss the goal of 3 s, no run separates their share of that ratio from the feeds', and the default meets the required 10 s.
The feed's profile is flat, and by estimate 60% of it is the serial indexer, which also waits for each read of the log.
