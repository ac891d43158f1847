# Journal

Each file records one design decision: the problem, the options that were tried, their figures and the wrong guesses.
It describes the code at the time of writing. The [manual](../docs/README.md) describes the present.

A new bug gets a paragraph in its subsystem's file. Earlier bugs have numbered notes in [bugs/](bugs/README.md).

## Ledger and transfers

- [State machine](state-machine.md)
- [One outcome per key](admission.md)
- [Cancellation and expiry](cancellation.md)
- [Returns and later attempts](returns.md)
- [Ledger time](ledger-time.md)
- [SHA-256 on the Merkle hot path](merkle-hashing.md)
- [Global checkpoints](global-checkpoints.md)
- [Mirrors](mirrors.md)
- [Serving proofs without the WAN](proof-serving.md)
- [Evidence, watching and replay](audit.md)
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
- [Generated clients](generated-clients.md)

## Operations

- [Administration commands and credentials](administration.md)
- [Suspending a bank, and recording senders](suspension-and-attribution.md)
- [Changing replicas and keys](membership.md)
- [Only listed credentials and replicas](listed-identities.md)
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
