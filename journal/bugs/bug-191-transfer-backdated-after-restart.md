# Bug 191: a transfer was booked before it was sent

**Found by** an independent check of recorded traffic. It was a regression from the fix of
[bug 54](bug-054-restart-with-clocks-ahead.md).

**How it showed.** All clocks were correct. A cut-off region was down for 30 s, and then booked a transfer 28 s
before it was sent, in a period that had ended.

**Cause.** While the region waited for others to confirm its clocks, it ordered writes at the last block's
time, up to 60 s behind them. The time of a booking depends on the clocks too.

**Fix.** Writes wait unless that time is within 1 s of the clocks, and the leader reports the wait. So that
a mere restart of the processes needs none, each replica stores the confirmed time with its machine's uptime
(`node/clock/record.rs`). A leader accepts clocks that continue it. After a reboot the prediction is too
early and matches nothing, so no boot id is needed. A new leader no longer repeats the whole wait.

One replica's prediction that does not match is not used against the clocks: one suspended or replaced machine
would then make a region's time late.

**Test.** `transfer_after_a_restart_is_not_booked_before_it_was_sent`, which failed before.

**Cost.** A cut-off region without a usable record takes no write for 10 s. After a reboot, it waited that
long already.
