# Bug 352: one valid batch deposed a healthy leader

**Found by** a model tester of the limits.

**How it showed.** With seven replicas on a gigabit network, a batch of 8 MiB started an election, and so did each resend. At 400 Mbit/s it never committed.

**Cause.** The batch of a region's only writer became one entry, whose six copies took 310 ms. Heartbeats waited behind it on the one connection, and only
a complete frame counted as a sign of life. Any large frame had that effect: a drain's round, a catch-up or a forwarded batch.

**Fix.** Two changes, of which the first removes the cause:

- While a large consensus frame arrives, each 256 KiB count as a heartbeat, and the follower tells its leader with the new message `Receiving`. That confirms no
  read and no entry, so it cannot affect safety. A leader of release 0.4 does not get the message.
- Unpaced details are split into parts, so that a round has about 1 MiB, and other banks' reads and writes wait for only that.

The first version counted each 32 KiB. A model tester then showed that a leader whose own network had degraded to 8 Mbit/s was never replaced, because it was always in the
middle of a frame. With 256 KiB, a connection below about 10 Mbit/s is silent as before (`frame_at_4_mbit_is_not_reported_within_an_election_timeout`). So on a network that gives
every follower less than that, large batches still cause elections. A handover for slow replication would cover both.

A second connection for heartbeats was not built. Their replies would overtake the append, and each makes a probing leader send the entry again. Interleaving
frames on one connection does not pass the kernel's or a proxy's buffers.

**Test.** `entry_that_takes_several_election_timeouts_to_arrive_deposes_no_leader`, `only_a_slow_frame_is_reported`,
`details_of_the_only_writer_are_cut_into_consecutive_rounds`.

**Cost.** The largest batch takes eight rounds instead of one. A leader that is paused in the middle of a large frame is replaced once its socket's buffer has drained.
