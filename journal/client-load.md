# Spreading and coalescing in the clients

## Spreading reads

Both SDKs sent everything to the leader. 10,000 queries a second need about 3.6 of its cores, and
[`reference-queries.toml` did not finish](old-reads.md#on-an-idle-machine). Followers already answer these reads linearizably, after a ReadIndex.

| Option | Result |
|---|---|
| All requests over all replicas | [Tried earlier](leader-cost.md#second-round-tried-and-not-kept): 3.3 cores for the region instead of 2.3, and one more hop |
| Every read of a transfer to a follower | Not built. A command that reads once would open more connections, and a read after a write would wait for a spare follower |
| **Only a client's reads above 50 a second, in turn** | Chosen. 42 banks leave at most 2,100 a second on the leader, if each has one client. The rate was not tuned |
| A follower as the first attempt of the ordinary call | Not built. Its failures would move the preferred replica of writes, and the leader probe would resend every proof that needs another region |
| **One attempt, then the ordinary call** | Chosen. Only a 200 or a 404 from a follower is final, so every other error is still the ordinary call's |
| Readmitting a follower after a delay | Not built. A paused one would delay some reads in every interval. A background read readmits it, and opens its connection |

Account reads, large lookups and resends stay on the leader. So do the polls of the benchmark's finality probe, whose figures would otherwise include a follower's lag.
The Rust client keeps a slow follower's attempt running beside the ordinary call. The Python SDK is synchronous, and abandons it.

On 3 real replicas, 8 Python threads fetched 600 proofs: 120 from the leader, and 240 from each follower. 600 reads, each straight after its write, all found it.

## Coalescing transfers

A single transfer costs its leader about 130 us, and one of a batch of 100 about 30 us.

| Option | Result |
|---|---|
| A timer, or a limit on requests in flight | Not built. Either makes a call wait, for up to a commit |
| **A group closes once the ready tasks or threads have run** | Chosen. Batches grow with the client's own load. Calls that arrive apart are not merged, so a bank at a low rate gains nothing |
| In Rust, the first caller sends the batch | Not built. A caller whose future is no longer polled would block the others, so a task sends it |
| The batch fails over as usual, also after a 503 | Built first, and wrong: see below |
| **The batch fails over while no replica answers. After any error reply, each call continues alone** | Chosen. One invalid item, or one full outbox, refuses a whole batch. The calls inherit whether it may have taken effect |
| Shared receipts | Rejected: an outcome's receipt would contain other calls' transfers |

A replica charges a refused batch 21 times its CPU time, so a failed batch suspends coalescing for 1 s.

**A wrong guess: that a small batch is admitted like a single request.** A bank's CPU debt delays its batches and not its single writes, so its own lookups would have
delayed coalesced transfers. Such a batch now has `Prefer: wait=0`, and gets 429 instead. The test then found that the listener dropped that header.
Refusing it also while the bank's handler threads are all taken was removed again: by reasoning, that happens at high rates, where coalescing matters most.

**A wrong guess: that a 503 is about the replica.** While the region's time is paused, a transfer with a deadline gets 503, and so does its batch. The batch was resent until the timeout,
so that transfers without a deadline failed too: all 21 in a test with 8 threads. A resend that needs an unreachable archive is such an item too. Excluding deadlines would have fixed one case;
ending the batch at any error reply fixes all, and during an election sends no more requests than a client that never coalesces.

What still differs from single requests:

- After `outcome_unknown` for a batch, a call that then fails alone reports an unknown outcome. A batch's reply waits for its slowest item.
- A dropped Rust call is resent for as long as another call of its batch is.
- A batch can wait for one of its bank's handler threads, and a replica of 0.3 ignores `Prefer`.

The Python SDK against 3 replicas, with threads that each send one transfer after another. The variants alternated three times. The machine had a load average above 100, so the rates are rough.

| Threads | Transfers per request | The client's CPU us per transfer: off; on | Transfers/s: off; on |
|---|---|---|---|
| 1 | 1.0 | 1,248-1,431; 1,237-1,668 | 233-255; 146-320 |
| 4 | 2.2-2.7 | 1,214-1,294; 756-1,063 | 456-519; 406-698 |
| 32 | 5.9-9.8 | 1,646-1,896; 667-730 | 345-461; 925-1,028 |

## A drain beside queries

**`reference-queries.toml` misses its ratio, and spreading did not fix that.** These runs are on an idle 32-core machine, with the spreading above, 3 million accounts and a backlog of 3.3 million per region.
Each ran once and is valid. None had a violation, or a refused transfer or query. In the variant, a client that stays above 50 reads a second sends all of them to followers; it is not on main.
The benchmark has 56 such clients per region, so it leaves 2,800 reads a second on the leader otherwise, besides the 3,000 resends.

| Seed | Queries/s | Client | Drain | Its local p50; p99, ms | Ratio | Local p99 in a later 8 s of queries | Cores: leader; follower | Busy cores of 20; of 12 |
|---|---|---|---|---|---|---|---|---|
| 630 | 10,000 | As on main | Over 60 s, pacers at 83,000/s | 66; 486 | 94 | 504 ms | 3.0; 0.64 | 16; 10 |
| 631 | 10,000 | Variant | Over 60 s | 34; 320 | 67 | 435 ms | 2.06; 0.77 | 16; 9 |
| 633 | 5,000 | Variant | 53.7 s | | 2.02, and 2.67 in the worst 5 s | A ratio of 1.79 | | 15; 8 |

In the first two the backlog was still draining at the pacer's floor in that later phase. So the guess that the earlier run was merely too long is wrong, and the guess that the leader's three HTTP threads are the limit is
incomplete: the variant took a third of the leader's CPU time away, and the p99 stayed above 300 ms. The machine is 80% busy in both sets of cores, and the generator's own delay has a p99 of 8 to 10 ms.

At 5,000 a second a leader spent, per drained transfer, 16,699 ns in its HTTP threads, 5,939 in consensus and 4,278 in lookups, and a follower 3,775, 2,091 and 2,470. A profile on a busy machine was flat: no function of the HTTP threads
has over a tenth of their time. No pool of the request path has 16 threads, so the 16 busy cores are not such a limit.

**Where a local transfer waits was not traced.** The candidates are the run queues of 21 replicas' threads, and a lock that a low-priority lookup thread holds while it is preempted. One replica
[answers 20,000 a second](old-reads.md#on-an-idle-machine) at a ratio of 1.18 where its region has the machine to itself, so the next run belongs on separate hosts. The variant had 1,200 to 1,600 unanswered remote reads with `min_checkpoint`, against 28,
probably because the followers' mirrors lagged more. That and the single run are why it was not adopted.

## What is left

- Measure the Rust client's batch sizes on a multi-threaded runtime, the cost of the task for a lone call, and the leader's CPU time with individual receipts. `bench` disables coalescing.
- The plain single request is unchanged, and was not profiled again.
- The cluster tests' shared clients disable coalescing, because which calls share a request depends on timing. Under faults it is covered by the HTTP crate's tests and, through the Python SDK, the promise check.
