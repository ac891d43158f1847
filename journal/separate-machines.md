# The reference scenario on separate machines

## Problem

Every figure came from one machine, where replicas share a disk and a relay stands for the network.
The deployment guide had to be seen to work at full size, with no private key leaving its host.

## Method

- 21 virtual machines with 2 cores and 8 GiB, one replica on each; a client with 8 cores; a separate
  machine as the authority. A release build.
- Three sites with round trips of 180, 250 and 150 ms, 5 ms of jitter, 0.5% loss and 1000 Mbit/s. All
  traffic, also within a site, went through tunnels that run on the machines' own cores.
- `docs/deployment.md`, steps 1 to 6, with 7 hosts and 14 banks per region. Each host generated its keys,
  and only requests, certificates and configuration were copied. The 45 client keys were generated on
  the one client, because `bench` needs them all. Every `zledger` command worked as written.
- The machines have neither `sudo` nor a running systemd. `runuser` replaced the first. The unit's
  `ExecStart` was run as the user `zledger`, with its runtime directory and descriptor limit, so **the
  unit and its sandbox were not exercised**.
- `zledger bench reference.toml --cluster cluster.json` at full scale, without the last three steps
  (kill, restart and rejoin of a follower), which need a supervisor. The sites were partitioned and
  healed from outside when `cut` and `heal` asked for it. `bench` saw the heal within 0.2 s.

## Result

One run. The 19,673,819 buffered transfers were final **85.4 s** after the heal, and a checkpoint covered
them after 86.6 s. There was no violation, alarm, failed transfer or logged warning, and no link changed
back to autonomous mode. The checker examined 22,356,985 transfers and 7,521,858 balances.

| Region | Baseline p50, p99 | Drain p99 | Ratio | Worst 5 s | Baseline cross-region p99 |
|---|---|---|---|---|---|
| `sg` | 20, 60 ms | 108 ms | 1.80 | 2.64 | 439 ms |
| `fra` | 24, 64 ms | 169 ms | 2.64 | 3.93 | 390 ms |
| `va` | 32, 99 ms | 491 ms | 4.98 | 8.93 | 483 ms |

Peak memory was 1.2 to 1.3 GiB on followers and 1.6 to 1.8 GiB on leaders. Each replica used 1.5 to
1.6 GiB of disk.

**The run misses the limits** on baseline p99, drain time, checkpoint coverage and two regions' ratios.
All three leaders' machines were at 100% CPU before the heal already. In one sample of a leader during
the drain, the replica had 0.8 cores, the tunnel and the platform's agent 0.6, and the hypervisor took
0.4. The run therefore shows correctness and the procedure, and not what dedicated hosts can do.
