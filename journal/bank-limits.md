# Limits for each bank

## The problem

Queues were shared fairly, but nothing bounded what a bank could make permanent. Against release 0.1.0,
the fault list reports 80 MiB/s on every disk from a bank without money, 30 million accounts in 30 s,
and another bank's finality going from 0.3 to 10 s beside 394,000 cross-region transfers/s.

## Where to count

Only the chosen option was built.

| Option | Decision |
|---|---|
| A token bucket in each replica's HTTP layer | A bank gets seven times its limit, or a seventh of it |
| A bucket at the leader only | Every election refills it, and only the leader could report usage |
| A rule of execution | A refusal would be recorded, which is the cost to avoid, and version 1 would be unprotected |
| Every replica charges the blocks that it executes | Chosen. It needs no message and no format, and rejections are known only there anyway |

A block is charged at its own time, or a replica that catches up would see hours of writes as one
burst. Charging follows execution, so a bucket can go into debt by what is in flight. The leader
checks again when it takes a submission from its queue, which bounds that to the rounds under way.
The buckets are not in snapshots: a restart of the whole region forgets part of a used burst.

The first version refilled a bucket at the new rate for the time before a change of that rate. A
cluster test that set the rate to 0 found it, as two earlier openings that were never refunded.

## Accounts

The count is derived from the account table, so snapshots do not change. A repeated opening must pass
at the limit, and only a ledger can tell it from a new one, so the receiving replica counts the new
accounts. Near the limit the leader requires that this count covered the bank's other openings, with
the `StaleLookup` answer that keys already use.

The limit is therefore exact, which solves the upgrade: a bank above the default must be older than
the limits, and gets the next multiple. At version 1 nobody could raise its limit, and nowhere could
its count at the upgrade be stored.

## The peak rate

A burst that lets a payroll through also lets a flood run for many seconds, and a token bucket does
nothing for latency meanwhile. A second channel lane was rejected earlier (`live-lane.md`), and
refusing above a window of open holds would give a payroll 429s. So the leader delays instead, and
cuts a batch into parts, because one block of 8,192 items holds up every transfer behind it. A failure
between two parts is `outcome_unknown`, so a 429 still means that nothing was recorded.

The cost is that a full batch takes 164 ms when it is cross-region or another bank is active.

## Low resources

Ranking the banks and refusing the top one needs hysteresis, and refuses a bank that is first among
equals. The queues' rule needs neither: a bank may recently have used as much as is left. Its floor,
an eighth of what is free, keeps the promise that local transfers continue below `min_available_bytes`:
at 1 GiB it allows each bank 290 writes/s. A floor of a quarter would let a flood push a disk with
1.2 GiB below that limit, which refuses every bank's cross-region transfers.

## Unread streams

`checks/isolation/run` found that a write timeout does not protect a memory cap: within the timeout, 64
unread streams and abandoned resends took a replica to 1,751 MiB. With pages that halve for each further
stream of a credential, the peak was 532 MiB, so the check's cap of 512 MiB was raised to 768 for a while.

A wrong guess was that the resends held the rest. Letting each bank run only one large read of old
blocks at a time gave peaks of 549 to 672 MiB in four runs, and was dropped. Its effect on latency could
not be told from the noise, at load averages of 120 to 200 on 32 cores.

Back at 512 MiB, that abuse still ended a replica, and the other bank had 719 errors. Peak RSS in single
runs of 6 s, with one replica in each region and no cap:

| Variant | MiB |
|---|---|
| No abuse; without transparent huge pages | 238; 198 |
| Only the streams; only the resends, on 8 threads | 399; 350 |
| Both | 524 |
| Both, with `MIMALLOC_PURGE_DELAY=10` | 494 |
| Both, without huge pages | 448 |
| Both, with those two changes | 374 |

So the resends did hold 112 MiB. A bank now has at most 4 threads, and huge pages are disabled below
2 GiB; the thread limit was not measured by itself. The purge delay is unchanged, because it would apply to
every machine and its cost was not measured. The margin under the cap is small.

## The first isolation check

`PROFILE=dev checks/isolation/run --seconds 5`, without the local flood, at load averages of 150 to 430
on 32 cores. The baseline p99 of a transfer was 16 to 2,363 ms, so the ratios prove neither a success
nor a failure. Each is the median of three runs.

| Abuse | Transfer | Batch | Finality | Connection | Errors | Peak RSS, MiB |
|---|---|---|---|---|---|---|
| Rejections | 6.08 | 5.28 | 2.29 | 5.95 | 0 | 277 |
| Accounts | 4.20 | 3.97 | 1.83 | 8.28 | 3 | 460 |
| Namespaces | 1.14 | 1.15 | 1.02 | 0.87 | 749 | 354 |
| Idle connections | 1.09 | 1.36 | 1.01 | 11.78 | 720 | 263 |
| Abandoned work | 3.21 | 2.32 | 1.62 | 3.27 | 0 | 647 |
| Cross-region | 2.87 | 2.66 | 1.30 | 2.19 | 0 | 281 |

No replica ran out of memory or disk space. All but 10 errors are from two runs whose baseline p99 was
over 2 s. Rejections slowed the other bank in every run. The likely cause is CPU: a refused batch is
still parsed and looked up, because it may be a resend, and this abuser ignores `Retry-After`.

Idle connections made some connects time out in every run, because their burst overflowed the listen
backlog. With a backlog of 8,192, three runs of 3 s without the caps had no error, and a median
connection ratio of 2.70.

## CPU time

A refused batch cost a parse and a lookup, and a resend of scattered old ids up to 2 s, as often as the
bank liked. Only the last option was built.

| Option | Decision |
|---|---|
| Refuse a limited bank before parsing | A resend would not get its outcome |
| Delay only the 429 | It misses invalid bodies, resends and abandoned requests |
| Charge all CPU time | It would slow an import by a bank that is alone, and the leader already paces new writes |
| Charge the thread CPU time of what records nothing new, and delay the next request | Chosen |

The wait follows the body, because unread bodies would fill the HTTP/2 connection's window, and precedes
the handler, so that a cancelled request frees its permit at once. A charge after the fact cannot stop
eight requests that start together, hence the bound on threads and the one-at-a-time queue.

Cores used by one region's three replicas, without and with the abuse. The first two columns are single
runs of 8 s at a load average above 100; the last is a run of 15 s on an otherwise idle machine.

| Abuse | No budget | Handler's CPU time | Also the body, and 4 threads |
|---|---|---|---|
| Rejections | 1.19 to 3.59 | 1.23 to 1.57 | 1.42 to 1.69 |
| Namespaces | 1.38 to 2.02 | 1.33 to 1.90 | 1.44 to 1.54 |
| Abandoned work | 1.25 to 6.31 | A replica ended | 1.45 to 2.39 |

A wrong guess was that parsing is the cost of the XML. It fails at once, and the cost was receiving
500 MB/s, in the connection's task. With 1 ns for each byte, 173 requests/s became 15.

Still uncharged: single writes and reads, and a body that is discarded after a 429 for too many requests
in flight. Both cost in proportion to the bytes that the bank sends.

On the shared machine, three runs of each abuse had no error and medians of at most 1.34, but baselines of
10 to 55 ms, and one run of rejections had a ratio of 3.11. There, a run without any abuse had 2.35.

## The check on a machine of its own

[interface-figures.md](interface-figures.md#isolation) has the three runs. Their virtual CPUs waited
for the host for 0.6, 253 and 172 s in total, so the first is the most reliable. One earlier run, before the
last fixes elsewhere, had no error and ratios of at most 1.59, with a peak RSS of 455 MiB.

Idle connections pass by their median of 1.59, but not with confidence: the connection p99 was 34 to 37 ms
in three of those four runs, against 14 to 15 ms without abuse on an uncontended host. The untested guess is
that a connection waits in the listen backlog behind the abuser's 1,100, which arrive together at the start
and again after the handshake timeout.
