# Bug 212: clocks behind the stored time were accepted after a restart

**Found by** an independent test of the fix of [bug 192](bug-192-restart-with-clocks-behind.md).

**How it showed.** A cut-off region was down for 45 s without a reboot, and its clocks were set back by 40 s.
It settled a transfer 20 s after its deadline. So did a ledger of one region with clocks behind its last block.

**Cause.** Only the last block was used as a lower bound of the time, and only if another region could answer.

**Fix.** The stored time is a lower bound too, and so is the time that it predicts with the uptime. The
predictions of a majority must agree, because that of a replica that moved to another machine can be too late.
A region with no other one compares as well, after it has executed its log. At protocol version 1 the last
block is no bound, because one leader's clock may have chosen its time.

**Tests.** `clocks_behind_the_time_that_the_uptimes_predict_decide_no_deadline` and
`region_without_peers_does_not_accept_clocks_behind_its_last_block_at_once`, which failed before, and
`replicas_on_other_machines_with_longer_uptimes_delay_no_deadline` for the opposite error.

**Cost.** Deadlines wait after all replicas move from one machine to one with a longer uptime.

**Limit.** A reboot still hides the downtime. A region with no other one accepts any clocks after 60 s.
