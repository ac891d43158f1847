# Parcels ahead of their block

## Problem

With one machine per replica, a drain took 38 to 41 s while most cores were idle. A sweep of fixed
rates in one drain showed why the pacer stayed low: a slice's bytes were on the path of every local
commit. The leader's node thread encoded the slice, and then encoded, encrypted and sent it once for
each of six followers. A longer round has a larger slice, so the cost fed back.

[replay-pacing.md](replay-pacing.md) has the method and the roofline.

## Options

| Option | Verdict |
|---|---|
| Stage parcels in a second store, and order their ranges | Built and reverted [before](replay-pacing.md#inside-raft-entries-or-staged-ahead). Every reader of the log would need that store |
| Encode an append once, and relay it only to the spare followers | Not built. The three followers of the quorum would still get the bytes inside the commit |
| Send the local block first, and start the next round without waiting for the slice | Not built. The slice would commit with the next local block, and execute in front of it |
| **Send the bytes ahead, and compress the append with references to them** | Built. The log, consensus and every reader stay as they are |

The leader sends each parcel of at least 32 holds to one spare follower, in batches of up to 64 KiB.
That follower relays it, all cache it under its SHA-256 hash, and their acknowledgements share the
packet of their next consensus message. The parcel reaches the pacer's queue once all have it, or
after 50 ms. An append replaces it by its hash for each follower that acknowledged it.

- **Safety needs no new argument.** A follower restores the exact bytes or drops the message, and
  Raft tolerates loss. A checksum would be cheaper, but banks choose part of a parcel's bytes.
- **Liveness:** the leader refers to a parcel only the first time that it sends an entry to a follower,
  so the retransmission after a miss is whole.
- **Only spare followers relay,** because five copies of a batch would delay an acknowledgement that a
  commit waits for.
- The simulator prefetches every parcel in two seeds of three: 11,949 compressed appends in 200 seeds.

A compact append names the creation time of its cluster, like any other consensus message, and passes the same check after its
entry is restored. It would otherwise have carried another cluster's entries past that check.

## Measurements

One region of seven 8-core machines, at a fixed 1,100,000 deliveries/s for 3 s. One run each, on
machines whose idle commit varied between runs.

| Build | Commit p50, ms: idle; replay | Node thread, % of a core: idle; replay | Leader sends, MB/s |
|---|---|---|---|
| Before | 2.1; 4.1 | 25; 44 | 160 |
| Prefetch | 2.5; 3.7 | 24; 46 | 55 |
| And parcels encoded on the gateway's thread | 3.1; 4.2 to 4.7 | 24; 29 | 55 |

The first version saved no time on the node thread, which was a wrong guess: sending had not been its
main cost. It encoded each parcel twice, for the batch and for the block, and `perf` put most of its
user time there. The gateway's thread now encodes and hashes a parcel once, and the node concatenates bytes. The
commit still grows, because the WAN's packets share the machine's tunnel with it, and a sync has more bytes.

Whole drains of 6.5 million transfers per region with the final pacer, which differ only in
`min_prefetch_count`. One run each:

| MTU | Without prefetch | With |
|---|---|---|
| 60,000 | 12.2 s | About 10.5 s, from the leader's trace |
| 1,500 | 50.4 s | 14.1 s |

The 50.4 s overstates the gain: that run's latency stayed above normal even at 110,000/s, which
suggests a contended host. Prefetching was not measured by itself on one machine.

## The node threads at full rate

A profile of a follower's node thread in a drain of 2 x 7 replicas without live load (dev build, a busy machine) had SHA-256 at 27 to 30 ns per transfer,
copies at 35 to 40, the kernel at 40 to 45 and AES-GCM at 12. The rest was flat, and about 50 ns are the thread's idle work.

- **The leader's hash travels with the bytes,** and a follower only uses it as a key. A CRC from the leader covers both, so a relay's fault still cannot reach
  other logs. A replica that lies could, but consensus does not tolerate one anyway.
- **A batch that is not full waits 4 ms** instead of 0.5, and a delivery does not wake a leader whose round is in flight.

| ns per transfer, both builds at the same time, one run | Before | After |
|---|---|---|
| Follower: node; log | 246; 72 | 203; 62 |
| Leader: node; log | 399; 79 | 348; 66 |

The hash explains 27 of the follower's 43 ns. The others were not measured by themselves, and the second build also had the larger windows.
Encoding a relayed batch once would save about 10 ns (calculated), and needs a multicast in the ports. It was not built.
