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

**Open.** Such a leader uses its last agreeing round for up to 5 s if no majority agrees afterwards. Dropping that round at the
first disagreement would let one wrong clock pause the time, and would still leave the second until the next round. For the same reason such a
follower reports a closed statement as open until its next round. A complete fix needs followers that check each block's time, and was not tried.
`voter_whose_clocks_both_stopped_settles_no_expired_deadline` is expected to fail.

**Limit.** A suspension of most replicas equals a forward step of their wall clocks: both show only as a gain on the
monotonic clocks. Until another region answers, deadlines wait, and other transfers are booked early.
`suspension_of_a_cut_off_region_moves_no_booking_time` is expected to fail.
