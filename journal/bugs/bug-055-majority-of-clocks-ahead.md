# A region followed a majority of wrong clocks unless two regions outvoted it

**Found by** an independent check of recorded traffic.

**Symptom.** The clocks of `sg` were 8 hours ahead. A minute after `fra` was cut off, `sg` moved there,
refunded valid transfers and closed future periods. So did a cut-off region, and one of two.

**Cause.** A majority's clocks were believed by default. Nothing remembered the time before the step.

**Fix.** Each replica keeps a reference: the last confirmed time, advanced by its monotonic clock
(`node/clock/confirmation.rs`). A time over 1 s from it, in either direction, needs a majority of the
regions, sampled after the step. Until then, blocks get the earlier of the two times, and
[deadlines between them wait](bug-056-deadline-while-time-is-paused.md). One region that has the
reference's time confirms it against clocks that are ahead.

A filter in each process would not survive a rolling restart, and would let a suspended machine's
monotonic clock hold the time back. Voters therefore exchange their references, in a message of
protocol version 3, and use the median.

**Tests.** `step_of_one_region_of_two_moves_no_time` and
`step_during_an_outage_moves_no_time_even_after_a_rolling_restart`; both failed before.

**Cost.** A valid correction during an outage stays unconfirmed until a link returns, and in a ledger
of one region for 60 s.

**What cannot be fixed.** A region whose replicas all restart with wrong clocks, while no other region
answers, sees exactly what it would after a long downtime, and must then settle. The same holds for
slow common drift while cut off, and for a majority of the regions with one wrong time.
`statement_that_closed_after_an_unwitnessed_restart_never_changes` shows it, and is expected to fail.
A new region also accepts its clocks at once, so that it need not wait for the others to be installed.
