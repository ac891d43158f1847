# Storage faults at the replica

## Problem

Storage detected corruption, but the replica only exited. From reading the code:

- A corrupt active segment or identity file made every later start fail.
- A leader that read a corrupt old entry for a follower exited, and would do so again whenever it led.
- `Replica::open` discarded the derived data on any error, a full disk included.
- A reboot erased the only record of a detected rollback, and a restart erased that of a divergence.

## Recovery happens only at the start

A running replica stores its finding in the identity file and replaces its process. Repair in place
would need every reader of the log to wait or retry, on the node's thread too.

The finding is one flag, and names no file. The next start scans the whole log: if that is intact,
the damage was in derived data. This needs no classification of errors, and finds all of a log's
damage in one repair. It costs a scan of the history.

A replica under repair or in quarantine opens an empty state in memory, and its node drops all input.
So the server and the simulator needed no second mode, and `/v1/status` still works.

## Log repair

Only the last option was built. The others were rejected by reasoning.

| Option | Result |
|---|---|
| Truncate at the damage, or wipe, and rejoin | Destroys intact entries. One flip on each replica leaves only the longest undamaged prefix |
| Copy sectors or segments from a peer | Replicas batch differently, so their files differ |
| Overlay a patch file per segment | A second read path forever, and no answer for a missing seal or segment |
| **Copy the intact entries to new segments, and fetch the gaps by index** | One path for flips, truncation and missing files. Needs space for the copy |

Three details decide correctness:

- **Resuming after a gap.** The stream has no record markers, and a search for plausible records
  would let a client forge entries in a payload. Every sector already stores the offset at which its
  batch began, so no format change was needed.
- **A gap may hide a truncation.** The uncommitted entries before it are kept only if they have the
  term of the first entry after it.
- **Which of a peer's entries are the lost ones.** "Committed on both" is not enough for progress,
  because the stored commit index lags. So a peer that has the entry after the gap also qualifies,
  by log matching.

The first version treated one flipped bit like any damage. A flip in the last sector then loses the
hard state, the replica must count as behind, and such flips on a majority stop the region. CRC-32
locates one flipped bit in a sector uniquely, so those are now corrected. The tests and
`corrupt_disk` flip two bits, or they would no longer reach the peers.

A snapshot now stores the term of its last entry. A log that loses its tail can expose an entry that
had been replaced, and a snapshot at that height would have declared it committed.

## Rewrites are quarantined, not repaired

Refetching a rewritten block would erase the evidence. If all replicas were rewritten alike, they
would also fetch the rewrite from each other and rehash it. A stored flag is not enough by itself:
a replica that starts on a rewritten log could answer before its first comparison. So no client is
answered until a certified head covers the log as it was at the start. This adds up to one seal
interval to a restart under load.

## `--format new` and old markers

Deleting the marker at the format hides a mistaken `--format new` on a live member. Keeping it makes
every replica of a re-created cluster behind, forever. The two cases look the same locally, so the
peers decide: the replica is behind until all of them have announced term 0. A forgotten vote or
acknowledgement implies a peer with a higher term.

## Slow leader

A fixed latency threshold makes the leadership circulate when all disks are slow. Followers commit
without the leader, so the commit latency already measures their disks, and the leader compares its
own write with that. No message was added.

## A failed sync outlasts the process

The replica exited with status 1, and the unit restarted it a second later on the same disk. A distinct
status stops that, but not a reboot. A record on the failed disk may be lost, and one in `/run` is, so
a third goes next to the signing key. It is written inside the disk layer, by the thread whose call
failed, which then ends the process. Deciding later, from the actor's error, would miss an error that
a caller handles, and would lose to a concurrent restart or SIGTERM. It would also stop a replica for
good over a lack of descriptors, which has the same error kind.

Running on to report the cause as a metric was rejected: a process that has lost its disk should do
nothing more. The alert is that of any stopped replica.

## Measurements

Single runs of a development build, on a 32-core machine shared with compile jobs.

| Run | Result |
|---|---|
| `scenarios/corruption.toml`: 2 x 3 replicas, 200 transfers/s per region | Passed with no failed request. From detection to serving with a repaired log: 0.7-1.2 s, for 1,300-5,900 entries |
| The same run, while two of three replicas repaired at once | Longest commit gap 1,017 ms |
| 3 replicas and their logs on a 400 MB tmpfs, filled for 15 s at 1,000 transfers/s | Passed; 49,970 transfers checked. The replica whose log was read served 0.12 s after space returned |
| CPU of the maintenance thread in that run | 3% of a core during a scrub pass, 0.4% between passes |

## Limits

- No repair or rebuild was timed on a large history.
- The scrub's position is stored after each MiB, without a sync, so a replica that restarts more often
  than that makes no progress. The first version named the file like a derived one, whose header
  the scrub checks; 33 of 2,000 simulator seeds then reported damage after a restart.
- A leader can send a rewritten entry to a follower before its scrub reaches it. That follower then
  diverges and is quarantined too. Lookups of more than 16 ids also read blocks without hashing them.
- An attestation is signed with the replica's key, so the chain proves access to that host, and
  names the operator only in free text.
- The disk limit is that of the replica that receives the request, not the leader's.
