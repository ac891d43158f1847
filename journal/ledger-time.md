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

## Pauses and restarts

Release 0.3.0 had patched the handling of a paused machine three times ([bug 229](bugs/bug-229-suspended-machine.md)), and four
cases remained. They had three causes.

| Case | Cause |
|---|---|
| A paused leader whose wall clock had been ahead settled expired deadlines for 5 s | The request after a transfer's arrival was only a probe. The decision still used an older round, unless a voter was ahead by *both* its clocks |
| Followers that restarted beside a paused minority made the bookings early until a link returned | A restarted replica copied the first reference that it heard, and the median counted the copies |
| A cut-off region that restarted with clocks 2 s behind refused every deadline | The stored time was only a lower bound, although the uptime gave it exactly |
| A follower that reached only its leader refused scheduled ISO 20022 payments | It needed a majority of its own |

**Options.**

| Option | Verdict |
|---|---|
| Trust a majority of the wall clocks, and stop a replica outside a bound | Simplest, and brings back [bug 55](bugs/bug-055-majority-of-clocks-ahead.md) |
| A new clock: each voter reports its wall clock and its own offset, never copies one, and a majority must agree on both | Not built. With three of seven paused and one rebooted, no majority agrees on both, although every wall clock is right. It needs the rule below too, and the exchange with 0.3 voters for a rolling upgrade |
| Drop every older round once a majority has answered a new one | Not built. With one wrong clock and one slow voter of three, the time would pause until the slow reply, every second |
| Drop the older rounds that do not predict the new wall clocks | Rejected on paper: a voter that answers an old request after the pause is predicted correctly, and keeps that round. `late_reply_to_an_old_request_revives_no_round_from_before_a_pause` has the case |
| **Three rules, which replace the detection of pauses** | Chosen |

1. *Every request for the clocks is a round.* One that a majority has answered replaces the older ones, unless each reply has
   a reference that is not ahead of the own one. Wall clocks play no part in that.
2. *A pause only makes a reference late*, and every majority has a voter that was not paused. So any later reference that the
   wall clocks continue beats the median, and the bounds reach to the latest reference. A voter without one counts by its wall clock.
3. *The reference is an offset from `CLOCK_BOOTTIME`.* It survives a restart and a suspension, so that both are no special case.
   Only a reboot needs the comparison with the records.

A follower whose rounds get no majority asks its leader, which answers after a round of its own. The probes, `detect_pause`, the
tie rule, the exact prediction, the step filter and the source `minority` are gone.

**Wrong guess.** With rule 1, a round can have a majority a moment before it has agreement. That restarted the age of a step, so
samples of other regions no longer confirmed it, and `connected_region_does_not_return_to_accepted_clocks_that_are_ahead`
failed. A step now ends only by another agreed time.

**Cost.** A ledger of one region that restarts, without a reboot, with other clocks now treats that as a step, and accepts them after
60 s instead of at once. While no majority agrees, a rebooted voter whose clock is ahead delays the deadlines up to its time.

### What no design can decide

Each row has two executions in which the region's replicas read the same clocks and get the same messages. It must keep settling
while cut off, so it gives the same answer in both, and that is wrong in one.

| One execution | The other | Answer | Test, expected to fail |
|---|---|---|---|
| A reboot of the whole region takes `d`, and the clocks come up wrong by `e > -d` | It takes `d + e`, and they are right | Accepts the clocks after 10 s. Waiting would refuse every deadline after each power cut in an outage | `statement_that_closed_after_an_unwitnessed_restart_never_changes`, `clocks_behind_by_less_than_the_downtime_decide_no_deadline` |
| After such a reboot, the only reachable region is behind by less than the downtime | That region is right, and this one ahead | Deadlines between the two times wait, and bookings get the earlier | `region_behind_by_less_than_the_downtime_moves_no_booking_time` |
| A hypervisor pauses every running machine that has not rebooted, and the wall clocks are set | Nothing is paused, and the wall clocks step ahead | Likewise. A ledger time in the past catches up by itself, and one in the future needs a reset | `hypervisor_pause_of_a_cut_off_region_moves_no_booking_time` |
| Most wall and monotonic clocks drift or stop together | No time has passed, or the only other region drifts | Follows the clocks | `drift_that_the_monotonic_clocks_share_is_not_confirmed` |
| A leader is paused, and too few voters can replace it | It is not paused | Books a transfer without a deadline by its last round, for up to 1 s. Only a round trip before every block could tell, which doubles the latency of all transfers | |

After a reboot with clocks behind the last block, the clocks are certainly wrong, and the downtime is unknown. No deadline is then
safely ahead, so all that the clocks have not passed wait. Without a reboot, only those between the two times do.

**An undecidable incoming deadline still blocks its channel.** The destination decides at one cursor, and the source ends holds at
one cursor, which is what makes each hold end once. Skipping a hold needs a set of open sequence numbers in both regions, in heads and in
the auditor. Deciding it at once is wrong at one of the two bounds, and final. A link that delivers holds also delivers samples, so the
wait needs clocks that disagree, two regions that disagree without a third, or a ledger time in the future, and each has an alert.

## Drain limits

A limit ended at a ledger time. It therefore ended early when clocks that were behind were corrected, and needed two timers in each
replica's memory for the periods in which that time stands still (bugs [235](bugs/bug-235-limits-and-wall-clocks.md) and
[273](bugs/bug-273-slow-drain-starved-by-leader-changes.md)). A restart lost both: an ended limit came back, and a slow drain never earned a parcel.

From protocol version 4 on, the state has each limit's remaining duration, and the time since its channel last delivered. While a limit
exists, the leader records its elapsed monotonic time every 250 ms. Both timers are gone, also before the activation, where a limit is
again only a ledger time.

| Option | Verdict |
|---|---|
| Record the elapsed time in each seal | Not built. Seals are 15 ms apart in a drain, where each count would copy the settings, and 1 s apart when idle, which is the whole term of a leader in `slow_drain_advances_within_its_limit_across_leader_changes` |
| One command when the limit ends | Not built. A new leader would not know how much is left |
| **A command of its own, four times a second** | Chosen. A limit of one day adds 345,600 small blocks |

A limit never ends early. It is lengthened by the time without a leader, and by up to 250 ms for each change of leader or new limit.

## One voter without a reference blocked every deadline

`time_pauses_without_agreement_while_writes_and_elections_continue` timed out in 3 of 120 runs, each time after the leader's replacement. While no
clocks agree, the wall clock of a voter without a reference was an upper bound of the time, for the case that all others were paused. Such a voter also adopts
no reference until the clocks agree, so a clock 20 h ahead made deadlines wait for good. That bound is needed only while fewer than a majority have a reference,
since a majority includes a machine that was not paused. With that condition, 160 of 160 runs passed. Why the voter had no reference was not traced.

## Holds that did not expire

In seed 14006930, an isolated region's clocks stepped back by 15 hours. Its last block was then past a hold's deadline, and its clocks were
not. The region cannot tell which is right, so the hold rightly waited, but the simulator compared deadlines with the last block alone. It now
uses the leader's lower bound if that is over 1 s behind the block, for each hold by itself.

A script for that rule found a fault of the product. A hold whose deadline was before both times did not expire either, if it shared a command with an
undecidable one. And the gateway proposed nothing more from the open channel batch while any of its holds was outstanding. The leader now splits such
a command, and the gateway tracks each proposed hold. It still reads no further batch while 4,096 wait. Giving the gateway the lower bound instead was
not built, because a step between the proposal and its block would still have needed the split.

## The decision table after a reboot of a whole region

The downtime is then unknown. The leader compares the clocks with the newest `region-time` of a majority and
with the last block, and the first matching row applies:

| Finding | Result |
|---|---|
| The region is new | It accepts its clocks at once |
| A majority of the regions has the clocks' time | Confirmed |
| The regions that answer disagree. One that is behind a stored time that two regions had does not count | Unconfirmed, also through a later outage. Transfers are booked at the earliest of the times |
| The clocks were contradicted before the reboot, and have not been set back since | Unconfirmed, by the same difference as before |
| The clocks are over 1 s behind the last block, the stored time, or the time on which the uptimes of a majority agree | Unconfirmed. Nothing bounds the time from above, so every deadline that the clocks have not passed waits |
| No region answers within 10 s, or there is none to ask | It accepts its clocks, because wrong ones look like another downtime. They become unconfirmed if the regions that answer later disagree |

- During those 10 s, writes wait unless the clocks are at most 1 s past the last block's time, and the
  leader's `waiting_for` says so. A new leader in that period waits for at least 5 s.
- An unconfirmed time ends when other regions confirm the clocks, or when the clocks are corrected while
  the replicas run. A region with no other one to ask accepts its clocks after 60 s. If only the last block
  or the files are ahead of the clocks, a [reset](../docs/operators/time.md) ends it too.
- Replicas that all move from one machine to one with a longer uptime look like clocks that are behind, and
  virtual machines that were all paused while their replicas were stopped look like clocks that are ahead.
  Remove their `region-time` files before the start.
- A correction during a reboot can look like a longer downtime. The time then stays unconfirmed, and late
  if the clocks had been ahead, until a link returns. If the clocks are certainly right, stop all replicas
  of the region, remove their `region-time` files, and start them again.
