# Bug 192: a region that restarted with its clocks behind settled expired transfers

**Found by** an independent test of outages.

**How it showed.** A cut-off region rebooted with its clocks 10 minutes behind. It settled a local transfer
after its deadline, and also a hold from a region that reported the right time.

**Cause.** It accepted clocks that its own last block contradicted, and then treated them as confirmed, so
that one other region could not question them.

**Fix.** A last block that is ahead of the clocks counts as a contradicting sample with no upper bound. A
reference also records whether another region has ever had its time, and voters relay that. One without such
a witness ends when the sampled regions disagree, in either direction.

**Tests.** `clocks_behind_the_last_block_decide_no_deadline` and
`one_region_contradicts_clocks_that_were_accepted_without_a_witness`, which failed before, and
`one_wrong_region_does_not_end_a_witnessed_reference_that_was_relayed`.

**Cost.** In that state every open deadline waits, until the clocks are corrected or a link returns.

**Limit.** Clocks that come up from a reboot behind by less than the downtime look like a shorter downtime, after which a
cut-off region must settle. Expected failure: `clocks_behind_by_less_than_the_downtime_decide_no_deadline`.
[Bug 212](bug-212-clocks-behind-stored-time.md) covers a restart without a reboot, and a region with no other one.
