# A region that restarted with its clocks ahead decided payments by them

**Found by** an independent check of recorded traffic.

**Symptom.** Valid ISO 20022 payments got a final `TM01`, and future ones settled. With a lead under
60 s, ledger time moved too.

**Cause.** Only the leader's choice of a block time waited for other regions, and only above 60 s. The
routing of payments read the same clocks with no such wait.

**Fix.** The estimate itself says whether it is confirmed (`ClockStatus::bounds`), and the leader and
the routing both read that. After a restart of all replicas, no lead is confirmed until a majority of
the regions has it. Only the leader ends that wait, after it has executed its log, and not while the
regions that answer disagree.

**Tests.** `restart_with_a_small_lead_moves_no_time` and
`restart_that_the_other_region_contradicts_decides_no_scheduled_payment`; both failed before. The
checker restarts a region with a small and with a large lead.

**Cost.** After a reboot of all its replicas, a cut-off region takes no write for 10 s. Ordering writes
at a late time meanwhile caused [bug 191](bug-191-transfer-backdated-after-restart.md). If the only region that answers is behind, the restarted one cannot tell which is right, and
its time pauses.
