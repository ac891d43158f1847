# One channel, or a second lane for live transfers

## Problem

Each direction has one first-in-first-out channel, so a live transfer waits for the rest of its
direction's drain. Time until final, for transfers sent during the drains of `narrow-links.md`:

| Drain | Length | p50 | p99 |
|---|---|---|---|
| All links, 1000 Mbit/s, 2 million per region | 18.0 s | 8.2-8.7 s | 16.8-17.6 s |
| One link, 20 Mbit/s: its two regions, to either destination | 29.0 s | 0.4 s | 28.3-28.5 s |
| The same: the third region | | 0.2 s | 0.5 s |
| One direction, 100 Mbit/s: the region at its other end | 18.4 s | 0.2 s | 1.8 s |

The guess was that a second lane would cut the first two rows to about one round trip. A prototype
showed that it cuts the median to two round trips, and does not cut the p99 from the heal.

## The designs

**One channel.** One sequence, one tree of holds and one of outcomes per direction.

**Two lanes.** The commit "Add a second lane for live transfers", which the next commit reverts.

- Each table of channels, in the state, the head and the derived files, has one row per region and
  lane. The code of a channel and of a stream runs twice. Commands and events mark the live lane with
  one bit of the sequence number, so their types do not change.
- The source's state machine puts a new hold on the live lane while the recorded link state is
  reconciling, or autonomous with an unfinished flush.
- Live holds use the control connection, and no link mode gates them. Each head comes with consistency
  proofs for five trees instead of three, and a cut must be consistent in each lane.
- The leader proposes live deliveries before the backlog's, from the same pacer's budget.

It adds 424 lines and removes 142, in 31 Rust files.

## Method

`zledger bench` in release mode, with that commit's `scenarios/live-lane-*.toml`: two regions with one
replica each, 250 ms round trip, 0.5% loss, and 450 live cross-region transfers/s in each direction.
The variants alternated, with one seed per pair. **The machine was busy**: 32 cores, with load averages
of 22 to 161 from unrelated builds and tests.

The load generator's finality probe assumed one order, so both variants ran with the commit's probe,
which also polls every sample younger than 3 s. Percentiles pool both regions' samples, from a temporary
dump. A column has only 71 to 672 samples per run, so a p99 is one of the few largest.

"From the heal" covers every transfer sent between the heal and the end of the drain. "Once draining"
starts when 1% of the backlog is final. With the link connected, the p50 was 0.28 to 0.36 s in both.

## Results

All times are in seconds, in the order of the runs.

**20 Mbit/s**, 1 million buffered per direction, after an outage of over 30 s:

| | One channel | Two lanes |
|---|---|---|
| Drain | 14.8, 15.1, 14.8 | 15.0, 14.7, 14.9 |
| From the heal, p50 | 7.4, 7.4, 6.9 | 0.53, 0.55, 0.52 |
| From the heal, p99 | 14.7, 15.0, 14.5 | 14.9, 14.6, 14.6 |
| From the heal, share over 3 s | 77-79% | 5-6% |
| Once draining, p50 | 6.5, 6.8, 6.5 | 0.53, 0.55, 0.51 |
| Once draining, p99 | 13.2, 13.3, 12.9 | 1.00, 1.08, 0.85 |
| WAN bytes per buffered transfer | 33.5, 33.6, 33.4 | 33.7, 33.6, 33.9 |

**1000 Mbit/s**, 2 million buffered per direction, after an outage short enough for a hold-down:

| | One channel | Two lanes |
|---|---|---|
| Drain | 11.0, 7.7, 6.6, 9.9, 8.4, 7.8 | 11.8, 18.7, 8.3, 8.6, 11.6, 8.4 |
| From the heal, p50 | 4.5, 3.9, 3.5, 4.5, 4.2, 3.5 | 0.59, 0.51, 0.57, 0.58, 0.51, 0.63 |
| From the heal, p99 | 11.0, 7.6, 6.5, 9.9, 8.3, 7.6 | 11.7, 18.5, 8.1, 8.3, 11.4, 8.3 |
| From the heal, share over 3 s | 55-67% | 17-39% |
| Once draining, p50 | 3.2, 1.7, 1.4, 2.8, 2.1, 1.6 | 0.54, 0.49, 0.47, 0.51, 0.47, 0.49 |
| Once draining, p99 | 6.7, 3.9, 2.9, 6.2, 4.6, 3.7 | 0.91, 0.78, 0.82, 0.99, 0.79, 0.94 |
| WAN bytes per buffered transfer | 31.6-33.2 | 31.7-32.6 |

Two lanes drained more slowly in the first three pairs, so three more were run in the opposite order.
They were slower in five of the six, and faster in a trial pair before them (9.7 against 12.8 s). The
replay pacer limits this drain, and it follows local latency, which the other work on the machine
changed within runs: the 18.7 s are about the pacer's floor, after an unusually quiet baseline. These
runs neither show nor exclude a cost in drain time.

**The p99 from the heal stays at the length of the drain.** The state machine learns of the heal only
when the link state is recorded: after about 0.8 s with a flush, and about 3 s with a hold-down.
Transfers sent until then join the backlog, and every later transfer overtakes them.

A live transfer takes two round trips instead of one. The likely cause, which was not isolated, is that
a lagging link carries only 8 heads a second, and both the hold and its outcome wait for one.

## Costs

| Head without signatures, 3 currencies | One channel | Two lanes |
|---|---|---|
| 2 regions | 404 bytes | 628-634 bytes |
| 3 regions | 579 bytes (computed, without the live rows) | 957 bytes |

71 of the added bytes are the region's own empty row, which could be omitted. Every checkpoint, and so
every proof, has one head per region. Heads grow in every mode, and the lane is used only in drains.

- **Order.** A payment overtakes an earlier one between the same accounts, such as the one that it
  corrects. `docs/banks/api.md` promises that order.
- **Files.** Each channel's derived files exist twice.
- **Bulk submissions.** One that arrives during a drain takes the live lane, and would share the
  connection of heads and probes. This was not measured.

## What was checked

No check of the benchmark was disabled, so each run with two lanes ends as failed. In all nine, every
outcome and final balance was correct, and every checkpoint conserved money. So it was with 3 regions of
3 replicas and a leader killed in mid-drain. The gateway's fault schedule passed seeds 0 to 223, after
its checker learned both lanes. The runs with one channel passed every check.

These checks assume one sequence, and their findings were disregarded:

| Check | Finding |
|---|---|
| Linearizability of local reads and status replies | `non_linearizable_read`, 4,946 to 16,044 times in every run, so that property is unverified |
| Sampled proofs | `invalid_proof`, twice in the leader-kill run: the proof lacks the destination's decision |
| The auditor's replay, which only the leader-kill run was small enough for | `rule_violation` at each region's first live hold |

The bank report, link status, the outbox limit and drain limits ignore the live lane. The simulator,
test vectors, the external verifiers and backups were neither adapted nor run, and only the tests of
`state` and `geo` were.

## Choice

One channel. The lane shortens the median wait 6 to 14 times at almost no cost in WAN bytes, but only for
the length of a drain, which follows an outage in which the same transfers waited for minutes or hours.
It does not shorten the worst wait. For that it gives up the order of payments, adds over half to every
head, and needs a second sequence in every verifier. With one channel the wait is bounded by the drain,
the payer is acknowledged at once, and other corridors are not queued.

The case for a lane is a drain of many minutes. Four hours of the reference load take about 50 s per
direction at 20 Mbit/s, so that needs a link of a few Mbit/s, or an operator's drain limit. The sender
should then choose the lane per transfer, so that a bank gives up the order knowingly.
