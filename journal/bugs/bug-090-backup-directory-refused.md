# `backup create` refused its own directory

**Found by** an independent test of backups.

**Symptom.** It failed for good after an interruption of the first write of `backup.json`, and in the
root of a new ext4 volume.

**Cause.** Any entry without a manifest made the directory foreign, also a temporary file or
`lost+found`.

**Fix.** Both are ignored. Temporary files are removed under the directory's exclusive lock, also in an
existing backup, where each killed run left up to 32 MiB.

**Test.** `archive::tests::new_volume_and_interrupted_write_are_no_foreign_files`.
