# Baseline

The first complete version is the commit with the subject "Document the benchmark and its checker", `97c6aa5`. Later versions are measured against it. Nothing in it was tuned.

To compare, build both commits and run `zledger bench scenarios/reference.toml` with each binary in turn.

## Figures

One run of the reference scenario, seed 1, on a 32-core AMD EPYC virtual machine with 128 GiB and one virtual disk (ext4). The machine was otherwise idle, apart from a package installation during set-up and a 3 s profile at the end of the drain. The run took 263 s and found no violation in 21,216,778 transfers, 7,232,824 final balances, 310,038 reads, 198 checkpoints, 31,310 receipts and 216 proofs.

| Measure | Result |
|---|---|
| Buffered transfers | 19,511,670: 19,317,109 credited and 194,561 refunded |
| Drain time | 51.2 s |
| Checkpoint that covers the backlog | 52.1 s after the heal |
| Peak memory per replica | 1.88 GiB |
| Disk for the whole run | 29.4 GB |
| Replica restart | 18.4 s |
| WAN bytes per transfer | 45.6 |
| Opening and funding 54 million accounts | 36 s |
| Submitting the backlog | 22.8 s |

| Phase | Local p50, ms | Local p99, ms (sg, fra, va) | p99 ratio | Worst 5 s ratio |
|---|---|---|---|---|
| Baseline | 3.1 | 51.7, 29.6, 26.9 | 1 | 2.31 |
| Outage | 2.7 | 54.9, 34.0, 41.6 | 1.06, 1.15, 1.55 | 2.20 |
| Drain | 4.2 | 189, 81.6, 86.2 | 3.66, 2.76, 3.20 | 6.61 |
| After | 3.9 | 25.2, 31.5, 26.0 | 0.49, 1.07, 0.97 | 1.31 |
| Rejoin | 3.2 | 28.3, 25.1, 40.5 | 0.55, 0.85, 1.50 | 2.63 |

Cross-region finality with the links up was 274 to 346 ms at p99.

The run missed two kinds of expectation: a baseline p99 of at most 25 ms, and a drain p99 ratio of at most 2, each in all three regions. The load generator's own send delay was 15 ms at p99 in the baseline, so much of the tail is the machine's scheduling and not one queue in a replica.

## Bytes per replica

The budget, made before any code, was 2.1 GB. These are the sizes on a mirror holder at the end of the drain.

| Files | Estimated, MB | Measured, MB |
|---|---|---|
| Log | 880 | 836 |
| Outbox | 230 | 206 |
| Snapshot | 450 (two) | 188 (one) |
| Id index | 360 | 174 |
| Block results and header tree | 130 | 72 |
| Mirror | 400 | 80 |

One id per funded account would have cost 18 million x 41 bytes, or 740 MB per replica, which is why a bulk issuance shares one id.

## Against the tuned version

This commit and "Document the log reserve and the mirror's budget", alternately on one 32-core machine, with new seeds. The host withheld CPU time in several runs. No run had a violation.

| Measure | Baseline | Tuned |
|---|---|---|
| Drain time, s | 55.0, 55.6, 85.5 | 21.1, 19.5, 39.6 |
| Baseline local p99, ms | 37.0, 17.5, 26.3 | 5.6, 3.6, 4.0 |
| Local p99 in the drain, ms | 84.4, 27.7, 24.7 | 8.7, 6.2, 13.0 |
| Cores withheld in the drain | 7.5, 0.4, 3.3 | 0.7, 0.0, 4.2 |
| Peak memory, GiB | 1.72, 1.81, 1.78 | 1.47, 1.49, 1.48 |
| Restart, s | 4.9, 4.9, 14.6 | 1.3, 1.1, 1.2 |
| WAN bytes per transfer | 44, 45, 56 | 33, 33, 35 |
| Disk, GB | 28.9, 29.4, 29.6 | 33.1, 33.1, 33.2 |
