# Bug 273: leader changes starved a slow drain

**Found by** an independent test, as a lead. A review repeated it on real processes.

**Symptom.** Under `admin drain slow 16`, with the leader replaced about once a second, nothing was credited in 90 s.

**Cause.** A parcel of up to 256 transfers is indivisible, and each leader's allowance began at 0. So a term had to last
256 divided by the rate, in seconds. An excess was also suspected. There was none: a new leader had less allowance, never more.

**Fix.** Every replica notes, at each seal, since which ledger time a limited channel has delivered nothing under its present limit.
A new leader starts with the allowance of that time, up to the bucket's capacity. Starting with a full bucket was
rejected, because each change would then exceed the limit by a parcel.

**Test.** `slow_drain_advances_within_its_limit_across_leader_changes` times out without the fix. It also checks the rate.

**Limit.** No format changed, so a restarted replica counts only from its snapshot. If every replica restarts from a newer snapshot
within each parcel's period, the parcel still waits, at most until the limit ends. The test showed that with a snapshot every 20 transfers.
`slow_drain_advances_across_restarts_from_newer_snapshots` is expected to fail. A fix needs the time of the last delivery
in the snapshot, which is a change of format, and was not tried.

**Later.** At protocol version 4, the idle time is [in the replicated state](../ledger-time.md#drain-limits), and that test passes.
