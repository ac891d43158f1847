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
