# Payment details

## Problem

The receiving bank got only the amount, two ledger accounts and the ids of a payment. It could not credit or screen its customer without a second
network that also survives an outage. A transfer now carries up to 4 KiB of text, and one without any has the same bytes, size in memory and hashes as before.

## Options

Only the chosen ones were built. The others were rejected by reasoning.

| Question | Choice | Rejected |
|---|---|---|
| Where in a transfer? | A variant of the boxed reference, which wraps any other | A field: `Transfer` would grow past 72 bytes, and needs a new layout |
| What is hashed? | The leaves of events and transfers have a salted digest. Everything stored or sent has the open form | Only the digest in events: an export and a readmission could then not rebuild the hold batches, whose leaves hash their bytes. The text in the leaf: evidence could never be shown without it |
| Who draws the salt? | The replica that validates the request. A resend is compared without it | One derived from the region's secret, which does not exist just after the activation |
| What does the gateway keep? | A whole message with one transaction, so the lookup and the feed deliver a pacs.008 without a new route | `CdtTrfTxInf` alone, which is about 300 bytes shorter, but lacks the version, the group's date and agents, and the settlement method |
| A payment above the limit? | A recorded rejection, only if it is new | A rejection while parsing, which would report the resend of a payment of release 0.3 as rejected although it was paid |

## Limits that counted items

| Limit | Change |
|---|---|
| The leader's queues and rounds | 512 bytes of details weigh as much as a transfer |
| A submission | At most 8 MiB of details. Only a message can exceed its body's size, by repeating the group header |
| A frame between replicas | 32 MiB. The largest block has about 19 MB, by the constants |
| The block cache | Counts the details |
| A batch of cancellations, and a readmission's blocks | Split at 8 MiB of details |
| A page of a readmission's evidence | Counts the details |
| A round's outcomes without a plan | Each refusal counts as 4 KiB, because its event has the transfer |
| Pages of feeds, statements and listings | End at 4 MiB of details |
| Payments that another region looks up | Have only the digest |

The first version missed every path on which the ledger copies a transfer by itself. One bank's 8,192 cancellations, which are 300 kB of JSON, became a block
of 34 MB, which no follower accepted, and a region with one replica down then stopped. A page of evidence exceeded the client's 64 MiB, so the region could not be readmitted.
The service now also refuses any larger submission, whatever its route.

## Compression

A pacs.008 of 1.2 kB is 40 times a plain hold, and each replica writes it three times: in the source's log, in its outbox and in the destination's
log. The reference backlog would take 220 GB on 3 x 3 replicas, and 32 s of each 1 Gbit/s link. All three are now compressed, to about 265 B.

The figures are per transfer, from the libraries' Python bindings on a loaded machine, for documents like those of `reference-details.toml`. All of their
ids, names, addresses and accounts are random, which by estimate is 135 B with the transfer and its salt.

| Codec | 256 KiB: bytes | Compress; decompress, us | 4 KiB: bytes |
|---|---|---|---|
| None | 1,240 | | 1,240 |
| LZ4 | 365 | 1.6; 0.9 | 545 |
| Zstandard -1 | 316 | 1.9; 0.6 | 497 |
| **Zstandard 1** | **255** | **2.6; 0.9** | **426** |
| Zstandard 3 | 251 | 3.4; 0.9 | 414 |
| Zstandard 6 | 242 | 11.1; 0.8 | 403 |

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| What does a channel's leaf hash? | The uncompressed batch, as before. So does a state root | The frame: replicas with another version of the library would diverge. The concealed batch: no verifier of a leaf would need the text, but the receiver would have a second check and a second kind of alarm, and digests add 32 B that do not compress |
| Who compresses for the link? | Each source replica, once, when the batch closes. The sender forwards the outbox's bytes, and verifies them by their own hash from execution | The sender: 4 us more on the gateway's thread, which is 26 s of the drain, and the outbox stays large |
| The source's log? | The leader writes a frame for each 128 requests, which is one subtree of an outline, so a lookup decompresses 160 kB | One frame per entry, in the storage layer: a lookup would decompress up to 8 MB, and the prefetch needs the deliveries as an unchanged suffix |
| Limits that count stored bytes? | Padding keeps a frame's ratio at or below 16, which also bounds a hostile frame. Caches and rounds add the details' length | No bound: repeated text reaches a ratio of 90 |
| A batch's size? | It closes at 256 KiB of details, so it has at most about 410 kB | 256 holds, which is 1.2 MB, and 19 MB in one page of a state |

Below 4 KiB nothing is compressed, so single requests at a low rate are stored as they are. A dictionary of the markup would cover them, but it would be part of the format.

A frame mixes several banks' details. A relay sees only the sizes of the encrypted packets, and a bank sees no size at all. A relay that colludes
with a bank could compare sizes for guesses of that bank. Each batch is compressed once, so that needs a victim who repeats a text.

## Cost

Net counters per drained transfer, from release builds on a loaded machine. The first two rows are three simultaneous pairs of `drain-cost.toml`. The last is
one run of `reference-details.toml` with 750,000 holds and its data in memory.

| | The leader's CPU, ns | A follower's | To its peers, B | To the WAN, B |
|---|---|---|---|---|
| No details, before details and floors existed | 1,336, 1,252, 1,188 | 496, 449, 421 | 26.4 | 32.1 |
| No details, now | 1,335, 1,395, 1,183 | 500, 463, 423 | 26.4 | 32.1 |
| With details | 16,554 | 4,203 | 286 | 293 |

With details, the leader's packers take 5.5 us and its gateway's one thread 4.0, which limits the reference backlog to 26 s on that machine.

## Not done

- The drain's pacer and the 65,536 proposed holds of a channel count items, and so does the HTTP server's memory for a lookup. The pacer's floor of 50,000 a second
  is 200 MB/s for details that are at the limit and do not compress.
- The leader compresses requests on the consensus thread, which takes about 10 ms for a batch of 4,096 payments, by calculation.
- No command strips the details from a proof. The Rust and Go verifiers decode that form, and the Python SDK does not.
