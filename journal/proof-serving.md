# Serving proofs without the WAN

## Problem

A proof must be served in under 10 ms at p99. A cross-region proof had three events, and the asked
region fetched the other's over the WAN: 150 to 250 ms, and a missing step or a 503 during an outage.
This was known from the code; `bench` did not time proofs, and asked only for recent transfers, which
are in the block cache.

## The other region's steps

| Option | Verdict |
|---|---|
| Send each decision's event proof back with the outcome | Not built. Over 1 KB per transfer, against about 40 WAN bytes, and a header path is valid for one checkpoint only |
| Copy the other region's header and event trees | Not built. Work and storage per event on every replica |
| Make each hold a leaf of the hold stream | Not built. It would let the destination prove the hold's content, but hashes every transfer again on both sides during the drain |
| Show the hold parcel | Rejected: it has up to 255 other payments |
| The source keeps the destination's outcome stream | Chosen. One hash and about 100 bytes per parcel |
| The destination uses the source's `sent_count` and `resolved_count` | Chosen. It costs nothing |

The price is that the other region vouches for a sequence number and not for the content. The asked
region can lie about the content only by certifying an event that contradicts the hold stream, which
`audit replay` finds. A proof from each region has all three events.

The first design used only the head in the requested checkpoint. That fails exactly during an outage:
if that head has one parcel that never arrived, no path in its tree can be computed, not even for a
transfer of last year. The parcel is therefore proven under the last checkpoint whose tree the source
has completely, which is a leaf under the same root.

What remains needs hashes that only the other region has, so the fetch stays for it. At the source
that is a decision for which the first checkpoint that covers it also covers a parcel that has not
arrived. The simulator's random requests stopped reaching that case, so its workload now asks for the
oldest decided hold too, and counters require each of the four kinds of proof.

## The local steps

Measured with 3 x 3 replicas, 3 million backlog transfers in blocks of 4,096, the reference links,
1,000 transfers/s and 100 proofs/s per region, in a release build. CPU time is that of the `calls`
threads over 4,076 proofs, one run each. The 32 cores had a load average of 35 from other work.

| Version | CPU per proof | Proof p50 | Proof p99 | Local p50 | Local p99 |
|---|---|---|---|---|---|
| One job that loads each block once | 1.9 ms | 7.6 ms | 34 to 43 ms | 8.0 ms | 28 to 31 ms |
| With stored subtree roots, and during the ReadIndex | 1.05 ms | 4.2 to 4.5 ms | 25 to 45 ms | 8.7 ms | 31 to 33 ms |

The tails are the machine's: they follow those of local transfers. No proof failed or lacked a step,
also with all links cut. A run with 1.8 million backlog transfers and nine samples of about 300
proofs had a p50 of 1.6 to 1.9 ms and a p99 of 2.9 to 6.8 ms while local p50 was under 2 ms. Its
repetition, with local p50 at 14 to 23 ms, had a p99 of 39 to 107 ms.

- **Subtree roots** account for the CPU time. A block's record keeps the root of every 128 events,
  which execution has computed anyway, so a path hashes at most 255 events instead of the whole block.
  Storing the whole tree would take 64 bytes per event, more than twice the size of the event.
- **Proving during the ReadIndex** accounts for no CPU time, and was not timed by itself. The latest
  checkpoint changes once a second, and the proof is then made again. A request that names a known
  checkpoint needs no ReadIndex.
- The release is found by a binary search over one item per release event, and the parcel by one over
  the parcels. What is left is mostly reading and decoding two blocks.

## Export

Pages are encoded on a thread with a nice value of 5, within the existing limit of half a core. In
the two runs above, local p99 during an export was 1.0 to 2.0 times the baseline's, but phases without
one ranged from 0.2 to 1.9. So the machine was too busy to show the effect of the export or of the
priority.

## Found in review

- A receiving bank was authorized by one lookup and served by another. If the sender used the same id
  in the receiver's region in between, the proof was of that other transfer.
- The tamper tests asserted that a hold behind a cut stays held after the heal. After a cut of more
  than 3 s the link waits for a hold-down, so that could hold on an open channel too. A transfer behind
  an equal cut between the honest regions must now settle first.
- On a real cluster, a rewrite without rehashing was tested only against the tampering region's own
  scrub. One test now turns the scrub off, and `audit replay` must find the rewrite.
