# A working destination counted as down

**Found by** a model tester.

**Symptom.** Reads got 503 if the store refused writes, if its oldest object was unreadable, or if another
destination hung.

**Cause.** One flag served reads and writes, the probe read object 0, and all destinations shared 16 threads.

**Fix.** A refused write and a refused object are recorded apart from an outage. The probe reads the marker,
and accepts any answer. Each destination has its own threads and its own uploader.

**Test.** `archive_destinations::store_that_refuses_writes_serves_reads_and_keeps_its_problem`,
`unreadable_object_fails_only_the_reads_of_its_blocks`, and `hung_directory_affects_no_other_destination` in
the server.

**Cost.** A call to a directory starts a thread.
