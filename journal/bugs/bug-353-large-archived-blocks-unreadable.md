# Large archived blocks could not be read

**Found by** a model tester.

**Symptom.** With blocks of 2.2 MB and a store that sends 100 Mbit/s, feeds and rebuilds failed for good.
Objects of up to 2 GB were built in memory.

**Cause.** A scan read 16 pages ahead whatever their size, and the whole request had 2 s.

**Fix.** A timeout measures silence. A read fetches one page, or as many as fit in 2 MiB (8 MiB in the
background), and the cache holds 32 MiB. An upload is a stream, which holds at most 32 MiB and one page.

**Test.** `archive::tests::large_object_is_written_and_read_in_parts_of_bounded_size` in the replica, and
`read_that_outlasts_the_timeout_succeeds_while_bytes_arrive` in the server.

**Cost.** The pages beyond an object's first 32 MiB are read from the log twice. A stored object still has 128
sections of any size.
