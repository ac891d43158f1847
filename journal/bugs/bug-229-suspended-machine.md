# Bug 229: samples from before a suspension confirmed a late time

**Found by** an independent test of clocks.

**Symptom.** After a leader, a region or, in an outage, one follower was suspended for 20 s, the region's time was 20 s late for up to
a minute. Expired deadlines settled.

**Cause.** Samples age by the monotonic clock, which does not count a suspension. Of two references the lower one won.

**Fix.** A replica whose wall clock has gained over 1 s on its monotonic clock drops its voters' samples, expires those of the
regions, ignores replies to earlier requests, and starts a round at once. The clocks decide a tie between references.

**Tests.** `samples_from_before_a_suspension_confirm_no_time` and `suspended_voter_sets_no_time_back_beside_one_other` fail without the fix.
The older unit tests now deliver a reply at the replica's own offset, since another one is a step.

**Cost.** A forward step of the leader's clock delays writes by one local round trip.

**Second fix.** An independent test of the first stopped both clocks of a machine, as a paused virtual machine does, so that
no step shows. Now the samples of a voter whose reference is behind both the others' and the clocks are ignored, and that
voter expires them. A paused time is bounded by the latest reference of any voter, and by the own clock while no majority is
sampled. `voter_whose_clocks_both_stopped_sets_no_time_back` and `paused_time_is_bounded_by_the_latest_reference` fail without it.
A third test found the same with another voter down, where the late reference was the median. It is now compared with the own one too
(`voter_whose_clocks_both_stopped_sets_no_time_back_while_another_is_down`).

**Last fix.** Such a leader, if too many voters were down to replace it, still used its last agreeing round for up to 5 s. Expired
transfers settled, and due ISO 20022 payments got `DT04`. Such a follower reported a closed statement as open until its next round.

| Design | Verdict |
|---|---|
| Followers check each block's time | The block is in the leader's log by then. In a bare majority only that replica can be elected, and it commits the block |
| Drop a round at the first disagreement | One wrong clock would pause the time, and the requests that waited in the sockets precede the next round |
| **Ask the voters after the request has arrived** | Chosen |

A local transfer or a parcel with a deadline, a drain limit, a time reset, an ISO 20022 payment that a later time would change, and a
statement that seems open although ledger time has passed it wait until a majority has answered a new request (`node/clock_check.rs`). A
voter that is ahead by both its clocks removes the older rounds, and bounds the paused time. A voter that restarted during the pause
shows that by its uptime, and does not adopt the late reference while no majority agrees.

These fail without the fix: `voter_whose_clocks_both_stopped_settles_no_expired_deadline`,
`leader_whose_clocks_both_stopped_settles_no_expired_transfer`, `leader_whose_clocks_both_stopped_credits_no_expired_hold` and
`follower_whose_clocks_both_stopped_reports_no_closed_statement_as_open`. With real processes, 32 of 32 expired transfers settled and
4 of 4 due payments got `DT04` before, and all got 503 afterwards. The ISO 20022 case has no test in the suite.

Those requests take one local round trip and up to 2 ms longer. On a loaded machine, one client's p50 with a deadline was 1.1 and
2.7 ms above that without one, in a region of 7. Other requests are unchanged.

**Later.** Four cases remained, and the detection of pauses was [replaced](../ledger-time.md#pauses-and-restarts).
