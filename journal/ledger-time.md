# Ledger time

## The problem

A leader stamped blocks with its own wall clock, and execution took the maximum with the previous
block. With libfaketime, release 0.1.0's leader of `sg` ran 72 hours ahead for 3 s. Five seconds after
the correction, `sg`'s head was still 72 hours ahead, and `status` said "Nothing needs attention". The
global leader's clock reached every checkpoint by the same rule.

## Whose clock

| Option | Verdict |
|---|---|
| Followers refuse a block that is ahead of their clocks | It puts clocks into consensus: a wrong follower stops acknowledging, and writes stop without agreement |
| Limit each block's advance by the monotonic clock | It cannot tell a long outage from a wrong clock after a restart, and says nothing about who is wrong |
| A clock in every append response | Work for each block, and a change to a released message |
| **Separate samples, once a second** | Chosen. A replica of seven sends 12 small messages a second, and a leader 4 more to two other regions |

A sample is an interval: the peer's reading, plus up to the round trip. It advances with the local
monotonic clock. The lower ends decide the time, so delay can only make it late, and skew is the gap
between intervals, so a busy machine raises no alert. Discarding slow samples instead would pause time
under overload. The leader uses its own clock while that is within 100 ms of the median, because
the lower end is always slightly late, and a client on the same host would see a transfer before the
time at which it sent it.

Every replica samples, not only the leader. A new leader would otherwise order its first transfers at
the old time, and accept deadlines that passed during the election. For the same reason transfers
wait up to 1 s when a leader has no samples, and do not wait when its samples disagree.

Among 0.1.0 voters there is no majority to ask. The leader then takes the median of the upgraded ones,
and believes a step of its own clock only after 60 s. With two real 0.1.0 followers, an upgraded
leader that was 72 hours ahead for 6 s kept the right time. A leader that *starts* wrong in that
window is still believed.

## A wrong majority

Checkpoints take the time that a majority of their heads has reached, and `original_time` is capped
at the credit's. That leaves deadlines: a destination that is ahead refuses other regions' valid
transfers.

| Option | Verdict |
|---|---|
| Judge a deadline by the median of the recorded heads | A new execution rule in four implementations, and a silent third region makes it the source's clock |
| Stop deliveries while the region is ahead | One deadline would block a whole channel until an operator acts |
| Estimate other regions' times from their heads | A head's delay has no bound, so a lagging link would pause a correct region |
| **Sample the other regions too, and follow their majority if it is earlier** | Chosen. The time never gets into the future, so there is nothing to recover |

Replicas relay those samples in their replies, so they survive a change of leader. A whole region
that restarts has none, so a leader that would advance time by over a minute first waits up to 5 s
for them. A region that is *behind* is only reported, since following the others would pass its own
majority's clocks.

At first the other regions had to agree with each other. The independent checker then saw a region move
6.6 hours into the future: its clocks had just been corrected, its samples of them had not, and a second
region's clocks were behind. Now any majority of earlier regions suffices.

What remains: a region that is cut off, or one of two, does move into the future, and then refuses
incoming deadlines until its reset.

## Deadlines while time is paused

A paused time once decided deadlines as if no time had passed, so a transfer could be credited hours
late. Three replicas down and one wrong clock suffice for a pause. Without a time, one promise must yield:

| Option | Verdict |
|---|---|
| Credit it, as before | A wrong answer |
| Refuse it as expired | A wrong answer too: one clock that is days ahead rejects valid transfers for good. It also needs a new execution rule |
| **Wait** | Chosen. It costs only time, while a page is firing. A channel is first-in-first-out, so the later deliveries from that region wait too, and no others |

Only deadlines between the ledger time and the latest plausible time wait. That bound is the other
regions' time if any is sampled, and otherwise the latest voter's clock, since a quorum includes a
correct one. The simulator had required every hold to end with wrong clocks, and failed. Its operator now
corrects the clocks if a wait times out while a deadline is undecided and some region lacks a majority of
running voters with correct clocks. Every other wait must still end with the clocks wrong.

## Recovery

| Option | Verdict |
|---|---|
| Wait until the clocks catch up | No use for days or years |
| A command that lowers `time_ms` | Two heads could no longer be ordered by themselves, so an honest region would be provably "forked". The index's binary search, the scrub and the checkpoint rule would all need the list of resets |
| A recorded offset | Every receipt would show a wrong time for good |
| A new `epoch` field | New layouts of headers, heads and checkpoints, in every verifier |
| **An epoch in the bits from 48 on** | Chosen. The recorded number still never decreases, so no ordering rule, layout or index changed. Readers mask it, and the auditor requires a recorded command for each epoch |

The price is a field that is easy to misuse in arithmetic. A checkpoint's epoch rises with each of its
heads', which needs no second command. A statement books an entry at the earlier of its own time and
any later reset, which keeps every period one range of heights.

The ledger that 0.1.0 had left 72 hours ahead was resumed with this release. `status` named the
condition and the command; after the activation and the reset it reported nothing, and `audit replay`
and `audit watch` passed.

## Other readers of a wall clock

| Reader | Now |
|---|---|
| Ages, drain limits, link modes, rate limits, ISO 20022 dates, creation times of reports | The region's time. A head's age is also at least the monotonic time since its execution |
| Client certificates | The region's time at the start of a connection and every second, besides the handshake's own check |
| A backup's clearance | Refused if it is dated after the restoring machine's time |
| Disk attestations | Unchanged. Their time decides nothing, and the block that records them has a ledger time |
| Certificates between replicas | Unchanged. A replica that refuses them is a failed replica |

## Tests

The cluster tests preload a shim of 30 lines instead of libfaketime, so that plain `cargo test` runs
them. All six fail with the leader's own clock, no expiry check and no epoch. The simulator passed
seeds 0 to 299 and 1000 to 2499. With one part removed, these many of seeds 0 to 99 failed:

| Removed | Seeds |
|---|---|
| The majority's time | 43 |
| The bound on a checkpoint's time | 6 |
| The wait for other regions after a restart | 13 |
| The new epoch | 5 |

Wrong guess: a test expected a correct clock to be used after replies that took 3 s. They prove only
the time of 3 s ago, so the time is late until the next sample, as the bound requires.
