# Fuzzing

## Problem

Most parsers here are derived by `serde`, and sit behind a tag, a CRC-32, a Merkle proof or a
signature. Random bytes test only those checks. The risk is in the code that trusts a field after
them.

## Design

- **An input is a list of edits**, applied to data that real replicas produce at start-up. A checked-in
  corpus would go stale with each format change; this needs none. One edit replaces a whole varint
  with a value near a power of two, which keeps the later fields aligned.
- **Checksums are restored without knowing the format.** CRC-32 is linear, so four later bytes of the
  same block cancel any change, whatever the block's start and seed. A cargo feature that skips
  checksums was rejected: features unify across the workspace, so it would have reached the release
  binary. `cfg(fuzzing)` would not reach the seeded tests.
- **Signatures and trees are rebuilt** for heads, receipts and proofs, as a dishonest region could.
- **Message targets run whole replicas**, with their HTTP router, on one thread. An edited copy of a
  live message is delivered before the original, so it meets the state that it was made for. Messages
  are chosen by type and size first; otherwise nearly all would be heartbeats.
- **The allocator has a limit of 1 GiB.** Without a sanitizer, libFuzzer sees only resident memory,
  and `vec![0; n]` touches none. The 1.7 GB and 2 GiB allocations below would have passed.
- **One libFuzzer binary** selects its target by an environment variable, so there is one link and
  one list of targets.

## Findings

| Target | Finding | Found by |
|---|---|---|
| `derived_files`, `index`, `snapshot_file`, `data_directory` | A stored length was allocated before it was compared with the file | Seeded inputs |
| `mirror_files`, `data_directory` | The same for a mirror extent | libFuzzer, in its second run |
| `index` | An unsorted run overflowed a subtraction in a merge | Seeded inputs |
| `state_snapshot` | An unknown currency in a row panicked | Seeded inputs |
| `blocks` | Committing a global entry that is not stored panicked, on every replica and after every restart. It is now ignored, as is a write with a gap | Seeded inputs |
| `peer_messages` | A placement that does not match its requests panicked in the acknowledgement | Seeded inputs |

All are fixed. The disk findings need a valid checksum over false data, so a bit flip does not cause
them; a bug in a writer or a tampered file could.

## Executions

The last run, after the fixes, with no failure. It had one process per target on a 32-core machine
with a load average near 80, and started from the corpus of earlier runs with 2,208,569 executions.

| Target | Seconds | Executions | Covered edges |
|---|---|---|---|
| `log` | 30 | 61,053 | 1,683 |
| `derived_files` | 30 | 139,221 | 1,343 |
| `index` | 30 | 74,066 | 1,852 |
| `snapshot_file` | 30 | 196,339 | 945 |
| `data_directory` | 30 | 14,669 | 5,040 |
| `mirror_files` | 30 | 91,485 | 1,722 |
| `state_snapshot` | 30 | 368,145 | 1,736 |
| `blocks` | 30 | 36,274 | 3,074 |
| `formats` | 30 | 524,663 | 3,308 |
| `wan_framing` | 30 | 352,406 | 473 |
| `wan_messages` | 145 | 1,501 | 20,540 |
| `peer_messages` | 145 | 933 | 20,971 |
| `http` | 30 | 17,651 | 22,177 |
| `proofs` | 30 | 175,167 | 4,805 |
| `receipts` | 30 | 293,447 | 4,554 |
| `scalars` | 30 | 507,406 | 376 |

## What failed

- **A few injections per run.** The first message targets injected about eight messages into a run
  that costs 0.1 s. An input is now read to its end as injections, up to about 400.
- **Waiting for a stopped replica.** The driver stepped to its limit for each remaining request, and 60
  inputs of `peer_messages` took 60 s. Returning at once, 180 inputs take 7 s.

## Limits

- These runs are short. The message targets had a few thousand executions, far from saturation.
- `data_directory` only opens a replica. Reading a history whose derived records are false under valid
  checksums is not fuzzed.
- The targets for exports, evidence, log salvage, the WAN hello and the TCP frame prefix have run only
  on seeded inputs (4,500 to 75,000 each), with no panic. No target covers the routes that serve exports.
- `log_salvage` requires every entry of a repaired log to be readable. Seed 1131 refuted that: a sealed
  segment that was edited under a valid checksum counted as intact. Dropping the assertion was wrong,
  because a replica would then rebuild its derived data and fail on the same read after every start.
  A wrong index in a file's name does the same, with no forgery. The salvage now compares a segment's
  name and seal with its records, and 200,000 inputs pass. A forged payload remains the hash chain's job.
