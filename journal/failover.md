# Failover as clients see it

## Problem

The commit gap is the longest time in which no client gets an acknowledgement. At 3,000 transfers/s
it was 69 ms for a killed leader, 459 ms for a paused one, and 3,033 ms for one that was cut off from
its peers while clients still reached it. Each had its own cause:

| Fault | Where the time went |
|---|---|
| Killed | Members campaign in turn, 20 ms apart. The three [spare followers](spare-followers.md) lag by up to 10 ms and cannot win, so up to three turns were lost |
| Paused | Its sockets stay open, so followers waited for a random 300 to 600 ms. The Rust client then needed 500 ms for a ping to time out, and the Python SDK 2 s |
| Cut off | It answers pings, and held every request until its deadline of 3 s, although another replica led after 0.4 s |

## Followers

| Option | Verdict |
|---|---|
| Halve `election_timeout_ms` | Still a random 150 to 300 ms, and it also halves the time for a vote's two syncs. Not built |
| **Treat a silence like a closed connection** | The ordered pre-votes start after 150 ms. A pre-vote needs a majority that is as suspicious, so one late follower changes nothing |
| A fixed silence timeout | On a host that stalls the leader for 200 ms at times, each stall would be an election |
| **Add three times the highest lateness of the last 30 s** | After one gap of 100 ms between the leader's messages, only the old timeout applies. A leader that was suspected and speaks again within 600 ms counts as late too |

The global group keeps the plain timeout, because the WAN loses heartbeats.

A member that gets a pre-vote from a shorter log now campaigns at once. Up to three do so together, and
each withdraws when it sees a longer log or an earlier turn. That request takes one hop and the grants
take two, so the vote is rarely split.

Steps from the crash to the next commit on the virtual network, with 5 steps per tick, 7 members and 0
to 3 lagging followers:

| Version | Median | Maximum |
|---|---|---|
| Closed connection, before | 16 | 44 |
| Closed connection, with early campaigns | 16 | 18 |
| Silence, before | 177 | 261 |
| Silence, with the detector | 96 | 122 |

## An isolated replica

A replica is isolated when it has heard neither another leader nor a majority for four heartbeats,
200 ms. It then fails its pending and new requests with 503, and is not ready. Followers do not hear each
other, so a leaderless one announces itself with every heartbeat interval. An election on slow disks
therefore still holds requests instead of refusing them.

The leader still steps down by the old rule, after 300 to 600 ms. Stepping down at 200 ms would turn
every such stall of the followers into an election, and clients gain nothing from it.

## Clients

| Option | Verdict |
|---|---|
| A shorter ping timeout | It must exceed the round trip to the farthest region, and an isolated leader answers pings |
| Send a second copy after a delay | An overloaded leader then gets each request twice. Not built |
| **Ask another replica who leads** | After 50 ms plus twice the lowest latency without any reply, one `GET /healthz` at a time. A request is resent only if the header names another leader. It also works with replicas of 0.1.0 |

The first version abandoned the silent attempt. That attempt can still take effect, so a refusal by the new
leader could be reported for a write that was then recorded. The probe now only starts the hedge early,
and the silent attempt stays pending like any other.

httpx cannot interrupt a blocked read. The SDK's `SSLSocket` subclass waits in steps of 20 ms, and probes
between them on the same thread, so a forked process needs no watcher thread.

## Results

Commit gaps at 3,000 transfers/s, one run each. The gains were measured together; only the virtual
network above separates the election's part.

| Fault | Before, busy machine | After, busy machine | After, idle machine |
|---|---|---|---|
| Killed | 69 ms | 32 ms | 39 ms; 26 ms in mid-drain |
| Paused | 459 ms | 262 ms | 252 ms |
| Cut off | 3,033 ms | 198 ms | 171 ms |

A pause and an isolation take the same path, so the 60 to 80 ms between them are unexplained. Three lost
turns would fit, and so would lateness left by the kill that precedes the pause in that scenario.

## Rejoins, high load and long backlogs

- **Three replicas that rejoin** raised p99 from 2.9 to 9.4 ms. With an eighth of the leader's catch-up
  budget the ratio was 3.63 instead of 3.25, but that test was void: each tick still sent a whole message
  of 512 KiB. A message now fits the budget, and the replay pacer sets the budget. One run each then gave
  2.21 instead of 3.25, and in mid-drain 2.99 instead of 7.1. The replicas were ready after 20 and 10.5 s.
- **The rest was in the first seconds, and in all three regions at once.** The testbed started a replica
  with a `pre_exec` hook, so it forked the load generator. It now uses `posix_spawn`.
- **A drain beside 12,000 transfers/s** had a ratio of 15 on a host that withheld 339 s of CPU time. At
  that load, the pacer's three recent windows covered only 0.5 s, so a short overload before the heal could
  raise its limit. A window now lasts at least 0.4 s. The next run, on another host, had 1.50. Which of the
  two caused the miss is not established.
- **39 million transfers on one corridor** took 80.6 s and 833 MiB, against 48 to 65 s for release 0.1. The
  pacer was the limit: a single replica's normal p99 is about 1 ms, and the drain's was 2.5 ms. Before the
  heal, the run waits 19 minutes for the backlog's background work.

## Beside the guards of an election

The early campaigns were written without the guards for attestations, restores and slow disks (`bug-103`, `bug-219`,
`bug-254`, `slow-replicas`). They cannot bypass them. An early campaign is an ordinary pre-vote, and `evaluate_pre_vote` and
the ballot decide its result. The reaction to another member's pre-vote runs only after the restore check, the recorded
voters and the check for a premature pre-vote. A member whose vote is not durable has already lost its turn. A withdrawal
ends only the pre-vote, so the member still counts the votes of its term. The tests of those guards now run with silence
detection, and no timer ends the wait for all voters (`bug-006`).

In a first trial of the combination, announcements at every heartbeat made a test of a lost configuration lose its `Fork`
status. That no longer happens, in 400 seeds; the cause was not traced. Announcements wait for no sync, so an election on
disks of 2 s isolates no member, and a test now checks that.

The two rules for a follower's catch-up were one setter. The global group pauses with a budget of 0 and bounds its messages
itself (`bug-079`, `bug-173`). The regional rule has a minimum of 1, shortens messages, counts cached entries, and is lifted
without a current majority. Applied to the global group, it failed two tests of narrow and delayed links. Each rule now has a
setter of its own, and both tests pass.

## Limits

- A follower that hears the leader, but whose own messages are lost, holds a request for 3 s. Both clients
  leave it after a probe, unless the request is a batch.
- A leader that can send but not receive refuses clients after 200 ms, but is replaced only 150 ms after
  it steps down.
- The Python SDK does not probe during a TCP connect, so a new connection to a host without power takes 2 s.
