# A full batch timed out at the minimum bandwidth

**Found by.** An independent test of the fixes of the clients.

**Symptom.** At 300 kbit/s, each upload of 8,192 rows got 408.

**Cause.** A body had 30 s whatever its size, which is 960 kB at the documented 256 kbit/s.

**Fix.** A body times out once it is 30 s behind half of that rate, and the client allows the same rate,
because buffers can still be delivering an abandoned attempt. Replies over a slow link have frames of
16 KiB. With the full rate and frames of 256 KiB, the import finished at 300 kbit/s and ended as `unknown`
at 256. Smaller batches in the importer would have left other clients failing.

**Tests.** `body_times_out_only_below_the_minimum_rate`.

**Cost.** A slow upload holds its own credential's capacity for longer.
