# An incremental backup passed over a damaged file

**Found by** an independent test of restores.

**Symptom.** `backup create` kept exiting with 0 after an earlier file was damaged or removed, although
no restore could use the backup.

**Cause.** It read only the last file.

**Fix.** Each online run verifies the next 256 MiB of the earlier files, and keeps failing at a damaged
one. Reading all of them would keep a large backup from running every minute. `create --from-disk` reads
all of them.

**Test.** `backup::incremental_backup_reports_a_damaged_earlier_file` and
`archive::tests::scrub_continues_across_runs_and_stays_at_a_damaged_file`.

**Cost.** Each online run reads up to 256 MiB. In a larger backup, damage is found within one pass, or
at once by `backup verify`.
