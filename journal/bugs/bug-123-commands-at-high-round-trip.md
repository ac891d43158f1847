# Bug 123: commands failed at a round trip above 400 ms

**Found by** an independent test of the client commands.

**How it showed.** Over a healthy link with a round trip of 450 ms, transfers, freezes and operators'
commands all failed with "cannot connect: timed out", whatever their `--timeout`.

**Cause.** The Rust client gave a handshake 800 ms and a ping 400 ms. Only batches had a fallback.

**Fix.** After 800 ms a call also connects to the next replica, but the first handshake may go on for
6.4 s. A connection's ping timeout grows by twice the duration of its handshake. A hung replica is thus
left as early as before, and a distant one is reached.

**Test.** `retries::write_succeeds_although_the_round_trip_exceeds_the_liveness_timeout`.

**Cost.** A call without retries waits up to 6.4 s, within its own timeout, for a replica that hangs.
