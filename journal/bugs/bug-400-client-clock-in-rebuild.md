# Bug 400: `readmit` judged deadlines by the client's clock

**Found by** a model tester, on real processes of 0.4.0.

**How it showed.** On a client that was 120 s behind, `--indeterminate deliver` credited an expired hold, and booked it before its debit.

**Cause.** The rebuild's time was the minimum of the client's clock and of every peer's head, so one slow or paused clock decided it.

**Fix.** The time is that of the latest peer's head, unless the client's is earlier. The command refuses if the client is behind every
peer. It also does if the client is over 10 s ahead of them all, and a deadline lies in between.

**Test.** `client_clock_that_no_peer_confirms_is_refused`.

**Cost.** With one peer whose time is in the future, a readmission waits for that peer's time reset.
