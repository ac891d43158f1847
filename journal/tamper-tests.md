# Testing that rewrites are detected

## Problem

The claim is that any rewrite of acknowledged history is detected, also one by a region's own
operators with all of its keys. Fixture tests show that the verifier refuses what their author
thought of. They do not show what real replicas sign after a rewrite, or whether anybody is told.

## Making a rewrite

| Option | Verdict |
|---|---|
| Patch the bytes in a segment, and fix the checksums | Not built. A drop changes a record's length, which moves every later sector |
| Append a replacement suffix, as Raft does | Not built. The old entries stay in the file, and the reader loses the suffix that it is copying |
| Copy the log through the storage crate with one or two payloads replaced | Chosen. It leaves no trace, and knows nothing of the sector format |
| A tool that recomputes headers and heads, and signs them | Not built. It would test the tool's idea of a forgery |
| Delete the derived files, and restart | Chosen. The unmodified server executes the log again and signs it with every key |

A restart executes the log from the latest snapshot on. A rewrite above that snapshot is therefore
rehashed whether or not the derived files are kept, and a short test would never exercise "without
rehashing". The tool reports how many replicas rehash, the tests assert 0 where they mean it, and a
scenario that keeps the hashes takes frequent snapshots.

The default victim is the region's first transfer, because it is the likeliest to be below a
snapshot and under a checkpoint.

Restoring replicas one at a time is not a rollback: each knows from its marker that it is behind.
`restore-region` stops all of them first, and removes the markers.

## Who detects what

Observed in `crates/cli/tests/cluster/tampering.rs`:

| Rewrite | Detected by | Portable evidence |
|---|---|---|
| Whole region, rehashed and re-signed | Receipts, a pinned or a new watcher, export, replay, both peers | Yes |
| Whole region, not rehashed | Each replica's scrub; the watcher reports the quarantine | No: nothing false is signed |
| One replica | Its scrub, or the next certified head; the watcher reports the quarantine | No |
| Restore below a checkpoint | As for a re-signed rewrite | Yes |
| Restore during an outage | Receipts alone. The peers and a new watcher accept the restored chain | Yes |

A rollback turns into a fork once the restored chain outgrows the witness. Which one an audit sees
is a race, so the tests accept both, and one of them waits for the fork.

The 9 tests and the 2 rewrite scenarios take 109 s together on 2 cores. One-off scenarios with round
trips of 150 to 250 ms and 300 transfers/s also named the right region and no other: a restore and a
drop during a cut, and edits on one follower, on the leader, and on two of three replicas. In the
last case the majority certifies the rewrite, and the one honest replica is the one in quarantine.

## What this found

- **The watcher missed a rewrite without rehashing.** A quarantined replica signs nothing, so it
  counted as unavailable, which is not a finding. This was seen in the code while writing the test.
  `audit watch` now reads every replica's status, and reports an alarm without evidence if it is
  about that replica's own region.
- **Two correct verifiers could disagree.** Postcard accepts padded integers and unsorted maps, and
  the Rust verifier hashed its own re-encoding. A verifier that hashes the received bytes refuses
  those. Evidence must now be canonical, and both cases are test vectors.
- A replica restarts once on its way into quarantine. The first version of the tests ran the watcher
  in that gap of about 150 ms, and three of four failed. One round cannot judge a replica that it
  cannot reach, so the tests now wait for the restart. A continuous watcher sees it a round later.
  A second review found the first version wrong, because an unreachable replica is by design not a
  finding, and the replacement as strict: the wait is bounded, and the alarm must now also survive
  the restart. No test runs a continuous watcher across the gap.
- **Transfers over a stopped channel were acknowledged, and then held forever.** They now get 503, and
  `assert_region_is_stopped` expects that instead of `held`. A second review found the old expectation
  wrong, but the replacement weaker in one respect: usually no hold enters the channel, so the
  unchanged counters show little, and nothing asserts that an earlier hold stays held. Only the `geo`
  and `state` tests still offer a hold to a stopped channel. The tests now place a hold behind a cut link before
  the rewrite, and assert that it stays held after the heal. With that cut, one of them failed: remote
  reads between the honest regions never advanced. The mirror waited for the stopped region's last
  changes, which nobody could send. A mirror's target now leaves out a stopped region, whose accounts
  are then unreadable.

## The audit in every benchmark

A finding counts as an alarm, and an alarm that no step expects fails the run. Each fault scenario
is therefore also a test for false alarms, at no cost to its author.

The checker's receipt sample, one in 64 requests, stays in the load's threads until the end, and at
60 requests/s has about one receipt per second. A rollback contradicts only receipts from after the
backup, so the auditor gets a sample of its own, by time.

After a rewrite the clients' record is not checked. Lost transfers and stranded holds are then the
expected result, and the drain would only run into its timeout.

## The Go verifier

`checks/go` follows `docs/formats.md`: a transcription of its type listings, a reflection-driven
decoder, and one function for each section of rules. It has the same author as the specification,
who had read the Rust code. It shows that the page and the vectors agree with a second
implementation, and that `sumdb/tlog` and `sumdb/note` accept the trees and notes unchanged. It does
not show that a stranger would read the page in the same way.

It does not check small-order keys, because Go's `crypto/ed25519` does not, and it knows only two
currencies. It uses GOPATH mode, because Debian's package is a source tree and CI then downloads no
module.
