# Journal

Each file records one design decision: the problem, the options that were tried, their figures and the wrong guesses.
It describes the code at the time of writing. The [manual](../docs/README.md) describes the present.

Each bug has a file in [bugs/](bugs/README.md).

## Ledger and transfers

- [State machine](state-machine.md)
- [One outcome per key](admission.md)
- [Cancellation and expiry](cancellation.md)
- [Returns and later attempts](returns.md)
- [Payment details](payment-details.md)
- [Tables of a replay, open holds and floors](treasury-tools.md)
- [Ledger time](ledger-time.md)
- [SHA-256 on the Merkle hot path](merkle-hashing.md)
- [Global checkpoints](global-checkpoints.md)
- [Mirrors](mirrors.md)
- [Serving proofs without the WAN](proof-serving.md)
- [Evidence, watching and replay](audit.md)
- [What a watcher's state file says, and to whom](watch-state.md)
- [Fork detection](fork-detection.md)

## Consensus and failover

- [The Raft driver](raft-driver.md)
- [Actors and ports](replica-actors.md)
- [Failover as clients see it](failover.md)
- [Slow is not dead](slow-replicas.md)
- [Spare followers and the commit pipeline](spare-followers.md)
- [The leader's CPU time and system calls](leader-cost.md)
- [Thread placement](thread-placement.md)

## Restarts and recovery

- [Rejoin after a restored or wiped disk](rejoin.md)
- [Restart time and memory](restart.md)
- [Power loss on separate machines](power-loss.md)
- [Epochs](epochs.md)
- [Backup and restore](backup.md)
- [Readmission of a restored region](readmission.md)
- [Checking a readmission](readmission-checks.md)
- [A log is proven before it is used](log-proof.md)
- [What a region must not assume after a loss](lost-knowledge.md)
- [Verified snapshots](verified-snapshots.md)

## Storage

- [Log store](log-store.md)
- [File layouts and tuning constants of the data directory](storage-layouts.md)
- [Direct writes](direct-writes.md)
- [Freeing the space of removed files](file-removal.md)
- [Storage faults at the replica](storage-faults.md)
- [Id index](id-index.md)
- [The index behind feeds and statements](activity-index.md)
- [The index behind listings and searches](search-index.md)
- [Reads, resends and proofs of old transfers](old-reads.md)
- [Cost that grows with the history](age.md)
- [Archiving old blocks](archive.md)

## Links between regions

- [Channel protocol](channel-protocol.md)
- [WAN transport](wan-transport.md)
- [Link modes](link-modes.md)
- [One channel, or a second lane for live transfers](live-lane.md)
- [Detours](detour.md)
- [Drains on narrow and lossy links](narrow-links.md)

## The drain

- [Where the drain's time goes](drain-time.md)
- [The batch as the unit of a drain](batch-drain.md)
- [The cost of a drain in the executor and on the disk](drain-cost.md)
- [A local request during a drain](drain-latency.md)
- [Replay pacing](replay-pacing.md)
- [Parcels ahead of their block](parcel-prefetch.md)

## Load control

- [Back-pressure, fairness and status changes](back-pressure.md)
- [Overload](overload.md)
- [Limits for each bank](bank-limits.md)

## Interfaces for banks

- [HTTP admission, batch parsing and client failover](http-api.md)
- [ISO 20022 gateway and bank directory](iso20022.md)
- [CSV import without an id column](csv-import.md)
- [Reconciliation by bank](bank-reconciliation.md)
- [The feed's heartbeat, and its speed in Python](feed-clients.md)
- [What the clients trust](client-checks.md)
- [Spreading and coalescing in the clients](client-load.md)
- [Generated clients](generated-clients.md)

## Operations

- [Administration commands and credentials](administration.md)
- [Suspending a bank, and recording senders](suspension-and-attribution.md)
- [Changing replicas and keys](membership.md)
- [Only listed credentials and replicas](listed-identities.md)
- [Read-only roles and the second approval](least-privilege.md)
- [Replacing the certificate authority](authority-rollover.md)
- [DNS names of replicas](dns-names.md)
- [Monitoring](monitoring.md)
- [The protocol version](protocol-version.md)

## Tests

- [The deterministic simulator](simulator.md)
- [Model checks](model-checks.md)
- [Process faults under load](process-faults.md)
- [An independent check of the promises](promise-check.md)
- [Reviews of relaxed checks](check-reviews.md)
- [Testing that rewrites are detected](tamper-tests.md)
- [Fuzzing](fuzzing.md)
- [Compatibility fixtures](compatibility-fixtures.md)
- [The local cluster supervisor](local-cluster.md)

## Measurements

- [The benchmark's checker and load generator](benchmark-checker.md)
- [A backlog that is what an outage leaves](benchmark-realism.md)
- [One region: throughput, single requests, latency and failover](single-region-targets.md)
- [The reference scenario on separate machines](separate-machines.md)
- [Figures of single interfaces and tools](interface-figures.md)
- [Timings of every endpoint and command](interface-timings.md)
- [Baseline](baseline.md)
- [The figures of release 0.1](release-0.1-figures.md)
- [Runs of release 0.2 on one machine](release-0.2-figures.md)

## Code and documentation

- [Code structure](code-structure.md)
- [The length of the manual](manual.md)
- [Library assumptions](library-assumptions.md)
- [Unreleased work on speed and features](unreleased-work.md)

## Further decisions in brief

The [architecture](../ARCHITECTURE.md#decisions) lists those that shape the code.

| Decision | Reason |
|---|---|
| [A stopped channel's holds end by the destination's final head](bugs/bug-066-holds-after-alarm.md) | Its last recorded head may precede a credit |
| [The link mode gates only the sending of holds](link-modes.md) | A mode change then cannot strand or repeat a transfer |
| [A proof uses the other region's head, not its events](proof-serving.md) | It needs no round trip, and works during an outage |
| [Followers execute a drain's release plans, and compare them with their outbox afterwards](batch-drain.md) | Reading the outbox in the drain delays the log's syncs |
| [Congestion control is rate-based](wan-transport.md) | Loss-based control collapses on a long link with random loss |
| [A detour is an end-to-end QUIC session inside two others](detour.md) | The relay sees no payment and keeps no state |
| [One map from key prefixes to sorted runs finds old ids](id-index.md) | A new id costs about one page read, in fixed memory |
| [A new replica copies a certified state, and indexes the blocks without executing them](verified-snapshots.md) | It trusts no single peer, and builds its id index with the code of execution |
| [Every replica builds the same archive objects, whose hashes a state root certifies](archive.md) | The store needs no trust, and uploads no coordination |
| [Feeds and statements are derived from the blocks in the background](activity-index.md) | Execution does no work for them |
| [After a power cut, every voter is awaited unless the site records a recovery quorum](rejoin.md#a-recovery-quorum) | Each absent host costs one tolerated undetected rollback |
| [A corrupt log is refilled from peers, not truncated](storage-faults.md) | Its intact entries may be the last copy |
| [Unreadable data is given up only under a leader](storage-faults.md) | A read error may be transient, and hit a majority |
| [A second commit index beside the signing key limits a replica's votes](storage-faults.md) | A restored data volume takes its own records with it, and knowing of a rollback must not cost availability |
| [No term starts while a quorum's votes wait for their disks](slow-replicas.md) | Timeouts would otherwise cancel every election on slow disks |
| [A restored or rebooted region counts only in a unanimous global quorum, until a checkpoint has a new head of it](backup.md) | It may have forgotten a vote |
| [A change of voters needs both the old and the new quorum](membership.md) | Raft's single-step change is unsafe with wiped disks |
| [A step of the clocks needs other regions' confirmation, and a deadline that depends on it waits](bugs/bug-055-majority-of-clocks-ahead.md) | A wrong refusal or settlement is final, and a wait is not |
| [A release opens all earlier data, but runs only beside the previous release](protocol-version.md) | Branches for older peers sat in elections and restores, and could not fix those peers |
| [An operator's command is an ordinary request to each region](administration.md) | It is safe to retry, has a receipt, and works during an outage |
