# Verified snapshots

## Problem

A new or wiped replica executed the whole log, a damaged byte in a derived file discarded all of them, and an auditor always started at block 1. A head commits to the totals but not to the balances, so no replica could trust another's snapshot. An id index that lacks one id pays a resend twice.

## Decisions

| Decision | Reason |
|---|---|
| A later block records the root, and `Head` is unchanged | Execution never waits for the hashing, and the readers of heads need no change |
| A majority signs the root before it is recorded | A leader's own root, if wrong, would quarantine every correct replica |
| The root is over logical pages, not files | File layouts can change, and the auditor computes `state` and `accounts` with its own code |
| An installation gets a fresh capture, which the peers retain in memory | Stored snapshots are at different heights on each replica. Keeping one certified snapshot would cost a base write for every root |
| The state is copied before the history | Only the state needs the peers to retain anything, and the history can resume |
| An installed replica is marked as rolled back | Its stored commit index would otherwise count as a completed rejoin |
| A replica ignores consensus while it waits for an offer | With most of the log, as after a restore, it rejoined first and then executed everything |

## The digest of ids

The first design let a root commit to the ids. Its options were compared by reasoning, and only the last was built.

| Option | Objection |
|---|---|
| Copy a peer's index | Each index is keyed with its replica's secret, so no common root covers it |
| A sum of hashes | Wagner's algorithm finds collisions in 256 bits |
| LtHash or an elliptic-curve multiset hash | Each id costs about as much as executing its transfer, and a mismatch does not identify the wrong part |
| Have a peer extract the ids from its log | Old segments may be in an archive |
| A journal of whole keys | 19 bytes for each id |
| A SHA-256 chain over each id's position and 8-byte fingerprint | 8 bytes for each id |

Collision resistance comes from SHA-256: a supplier cannot omit, move or change a fingerprint. The fingerprint only selects the events that a lookup compares with the whole key, so a collision costs a read. It is public, so an installed index hashes it again with the replica's secret. A client can still search for ids with equal fingerprints, at about 2^32 hashes for a pair.

### Why it was removed

It was a second definition of what the index holds, and the two had already diverged. Each defect has a test that failed:

| Defect | Effect |
|---|---|
| Sections lacked the secondary keys of ISO 20022 payments | An installed replica did not find a payment by its `TxId`, and would have paid its resend |
| A flag in the identity said that the index hashes fingerprints | With an identity file from before the installation, the secret was right and the flag wrong. Every lookup missed, without a finding |

Adding the secondary keys would have cost 8 bytes for each of them, and frozen their derivation in a certified hash, although every release so far has changed it.

A section now has only the hashes of its entries and records, and the installer passes each block to the function that execution calls after a block. There is no fingerprint, no flag and
no `ids` in a root, the auditor hashes no id, and no replica stores 8 bytes for each. The cost is that an installation decodes every block, and so reads the
archive. That was the original objection, but the activity index reads all of it anyway. The installer does not hash the events again: each signer of the root did.

## Measurements

This section's figures are those of the first design.

A release build on a 32-core virtual machine with a load average of 60 to 100 from other jobs. CPU times and sizes are usable, and latencies are not.

`cargo run --release -p zledger-state --example measure_replay`, with 18 million accounts, one run:

| Step | Thread | CPU time | Bytes |
|---|---|---|---|
| Capture | Executor | 0.49 ms | |
| Hash the accounts | Maintenance | 336 ms | 196 MB hashed, none written |
| For comparison, encode a base snapshot | Maintenance | 353 ms | 126 MB |

Sections took 72 MB for 9.0 million transfers, or 8.0 bytes each, which was 12% of a data directory.

A follower of one region of five replicas was wiped twice under 3,000 transfers/s: before the region's first root, and after it. The region had 1 million accounts and about 9 million transfers, and an installation copied about 450 MB from three followers. Each line is one run, and ends when the replica's CPU use returns to that of a follower.

| Catch-up | Time | The replica's CPU time | Local p99, against the phase before |
|---|---|---|---|
| Execution, first run | 11 s | 9.4 s | 460 against 94 ms |
| Execution, second run | 11 s | 8.8 s | 379 against 144 ms |
| Installation, first run: each byte charged to the source's budget | 27 s | 6.3 s | 96 against 88 ms |
| Installation, second run: half of each byte charged | 15 s | 4.5 s | 50 against 111 ms |

So an installation takes half the CPU time and spares the leader, but at the default budget three followers are slower than execution. Its speed grows with the number of followers and with `background_bytes_per_second`, which was not measured. `bench` marked both runs' latencies as invalid.

The simulator's first 300 seeds with installation started 121 and completed 91, resumed 16 and abandoned 17. They had 50 wrong parts, 39 faults in mid-installation and 222 range repairs.

## Wrong guesses

- The repair of an outbox range looped in 2 of 300 seeds, because the peers had discarded those parcels. Damage that is found again now rebuilds the derived data.
- A wiped replica could wait 60 s for an offer, for two reasons that the simulator found. Periodic captures took every turn of the proposal timer, and a follower that restarted from a later snapshot never signed the capture. Retained captures now have their own timer, and an unsigned one is replaced after 3 s, or twice the leader's hashing time.
- A leader with a stalled executor counted a majority in an outdated member set. Execution ignored that record, as it should, and the simulator's model, which expects valid proposals, reported a wrong header. The leader now waits until it has executed the root's block.
- A wiped replica waited 500 ms for an answer, and then rejoined and executed the log. In CI the leader's maintenance thread was in a slow sync for longer. That timeout now only concerns a region without a leader, and a leader gets 10 s.
- The compact block records first differed between replicas, which prevented their repair.
- `dev tamper --rehash` no longer produced a consistent forgery, because the old roots in the log quarantined the replicas. It now removes them.
- The Go verifier lacked `SetGlobalBase`, which showed when the next variants were added.

## Not done

- A replica that has an old snapshot, or rebuilds its derived data, still executes the log.
- The activity index is rebuilt in the background after an installation, which reads the whole log, from the archive if need be.
- The auditor cannot start at a past root, and does not recompute `summary` and `sections`.
- The effect of a root on the local p99, and of an installation on a drain, was not measured on a quiet machine. [age.md](age.md#replacing-a-replica) has an installation under normal load.

- `audit replay` refuses a start state with a stopped channel.

## Later conflicts

| With | Resolution |
|---|---|
| Fingerprints of snapshots | An installed snapshot had no trailer, because it precedes the files that a trailer covers. It is now copied with one at the end. Appending in place could destroy its last sector in a power loss, and restart an installation of days |
| The drain | A capture could precede a heal by a second, and then hash the accounts and read the whole outbox in the drain. None is proposed during a large backlog, except every six hours. Sections and captures also wait for the end of the ramp after a drain |
| Release plans | An installed replica compares the plans above its root, whose holds it has. It does not inherit a peer's finding about an earlier one. The test passed without a change |
| Results of earlier releases | Sections hash them, so a replica that executes old blocks again must encode the same bytes, or be quarantined. It does for the fixtures of 0.1, 0.2 and 0.3 |
| Diverged checkpoints | `AuditState` lacked whether the region has left them, so a replay from a root would have accepted a later approval of a readmission. Found by reading, and no test reaches it |
| The outbox | A capture read its open batches unverified, so a foreign one quarantined the replica instead of rebuilding its files. Found by reading |

The scrub does not derive the sections. A snapshot's trailer covers their tree, each root compares it with the majority's, and nothing is derived from them.

`state_root_interval` no longer follows `snapshot_interval`. The process tests set that to 20, so none would have executed a log any more, as every region without a root does.

The repair of a range of a derived file was removed. It trusted two equal copies, which two replicas restored from one wrong backup also are.
