# A slow first destination made archived reads hang

**Found by** a model tester. The fix of bug 353 caused it.

**Symptom.** With the first of two buckets at 8 KB/s, a read of an archived transfer had no reply in 12 s, and nothing was reported.

**Cause.** The timeout measured only silence, and the next destination was tried only after an error.

**Fix.** While another destination is neither down nor known to be slow, a read has a deadline of 2 s plus 1 s for each MiB. A destination that misses it
is reported and goes last, where it is read without a deadline. The audit repeats that read once a minute, and ends the report when it is fast.

**Test.** `slow_destination_is_reported_and_read_only_as_the_last_resort` and `read_with_a_deadline_ends_although_bytes_arrive`.

**Cost.** The first request waits for the deadline. An installation's reads and the uploader's have no deadline.
