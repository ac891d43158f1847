# A full store reset its own alert

**Found by** a model tester.

**Symptom.** `zledger_archive_problems` was 0 in about 9 of 10 scrapes while every upload failed.

**Cause.** A successful read ended an outage that a write had caused.

**Fix.** A refused write is a problem of its own, until an upload succeeds or the store has all objects.

**Test.** `archive_destinations::store_that_refuses_writes_serves_reads_and_keeps_its_problem`.

**Cost.** None.
