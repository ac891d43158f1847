# Overload

## Problem

Past its capacity a region queued single transfers for seconds. The limit is the HTTP threads, which have 83% of a leader's CPU time. Its pool admits 32,768 writes, so that they
can wait out an election, and that is seconds of those threads' work. A bank with a light load waited in the same run queue.

## Options

| Option | Result |
|---|---|
| A smaller fixed pool | Not built. It would refuse requests in every election and every slow sync |
| A limit that follows the latency | Not built. A slow disk raises the latency without any queue, and the limit would then cut a load that the region can carry |
| A timer that measures the runtime's lag | Not built. Its wake-up goes to a thread's local queue, while completions wait in the global one |
| **A small shared capacity while the global run queue stays long** | Chosen. The queue is sampled when a request completes, so a stall is no overload |
| 503 instead of 429, which sends every client to another replica | Not built. Clients retry a 503 within milliseconds, which multiplies the load once all replicas are saturated |

The refusal precedes routing and parsing, and the banks share the capacity by the pools' rule. A burst of under a second is still queued and served.

**The server's part alone made retrying clients worse.** With three replicas and 20,000 transfers a second, the Rust client completed 11,000 a second with a p99 of 9.7 s. Without shedding it completed all
of them at 1 to 2 s in that run, probably because its hedges reached the followers. With shedding, it retried each refused request at the leader every second, and those refusals took the leader's time.

So the client sends a refused request to the next replica at once, and keeps no more in flight at a replica than it had there at the last refusal. That limit grows by one for every 32 answers.
If no replica has room, the request waits in the client. A wait of 200 ms was the first choice, and seemed to saturate the client's own thread, so it is 1 s. The Python SDK only waits for `Retry-After`.

## Measurements

`measure_overload`, an example of `zledger`, gives each replica one HTTP thread, so that a small generator exceeds it. Four banks send in the ratio 1 : 2 : 3 : 4, and a fifth sends 100 a second.

Dev builds with one replica and no retries, both at the same time, at a load average of 50 to 60. One run each.

| Offered, /s | Goodput without shedding; with it | p99 of accepted transfers, ms | The light bank's goodput |
|---|---|---|---|
| 3,000 | 3,100; 3,100 | 10; 9 | 100; 100 |
| 10,000 | 10,070; 9,870 | 58; 106 | 99; 99 |
| 20,000 | 8,620; 8,260 | **2,500 to 4,700; 98 to 121** | 54; 100 |
| 40,000 | 3,190; 1,780 | 1,700 to 3,600; 400 to 1,700 | 91; 88 |

At four times the capacity, the refusals themselves saturate the thread. Only a client that holds requests back can prevent that.

Release builds with three replicas on an idle 32-core AMD EPYC virtual machine. One binary had a temporary switch, and each setting ran once, for 5 s. One thread's capacity is about 17,000 a second.

| Offered, /s | Client | Goodput without shedding; with it | p50 of accepted transfers, ms | Their p99, ms | The light bank's p99, ms |
|---|---|---|---|---|---|
| 15,000 | One attempt | 15,100; 15,100 | 4; 4 | 15; 30 | 12; 29 |
| 35,000 | One attempt | 17,200; **10,000** | 1,200 to 1,700; 19 | 1,700 to 3,200; 47 to 63 | 1,700; 60 |
| 60,000 | One attempt | 14,600; **1,600** | 900 to 1,700; 100 to 140 | 1,500 to 2,100; 600 | 1,500; 550 |
| 35,000 | Rust, with retries | 26,200; 38,700, with the warm-up's backlog | 1,200 to 1,900; 9 | 2,700 to 4,700; 60 to 1,300 | 2,200; 19 |
| 70,000 | Rust, with retries | 37,700; 63,800 | 2,900 to 6,900; 9 to 2,300 | 9,900; 20 to 6,900 | 2,300; 18 |

Without shedding, 135,000 transfers failed at 60,000 a second and 40,000 at 70,000, by timeouts or closed connections. With it none did.

**Open: goodput is kept only for clients that hold back.** The second row implies that a refusal costs about 0.28 of an answer, so it falls by 42% at twice the capacity and by 89% at 3.5 times.
The next step is to stop reading a connection whose requests are mostly refused. The p99 of the first row doubled without any refusal, which one run cannot tell from noise.

## Decision

dcffea3b has the shedding and `measure_overload`, and a later commit reverts it. Many banks use neither SDK, and for them an overload of 3.5 times would cost 89% of the goodput, where queueing costs 14%.
It returns once a refusal is cheap enough to keep the goodput.
