# Bug 365: a replica exited after read errors, and aborted on a large setting

**Found by** a model tester, who failed the reads of the derived files for 5 s, and set `snapshot_interval` to 2^63 - 1.

**Causes.** When the rebuild of the derived files failed, the log's repair began from a scan that preceded the rebuild.
Opening the log had removed a preallocated segment since, so the repair could not rename it. The snapshot schedule
multiplied the interval, and consensus the election timeout, without a bound.

**Fix.** The repair scans the log again. The schedule caps the interval at 2^52, which no replica reaches.
The configuration refuses an `election_timeout_ms` above one day.

**Tests.** `read_error_during_a_rebuild_of_the_derived_files_does_not_stop_the_replica`, `largest_intervals_are_never_due`
and `invalid_server_config_names_the_file_and_the_cause`.

**Cost.** One more scan of the log after a failed rebuild. The replica still repairs a log that is intact.
