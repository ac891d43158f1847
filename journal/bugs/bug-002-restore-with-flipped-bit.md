# A restore dropped the blocks of a log with one flipped bit

**Found by** an independent test of the operator's procedures.

**Symptom.** `create --from-disk` could not open the only current disk. `check` and `restore` then
exited with 0, and its newer transfers were gone.

**Cause.** The restore took any corruption error of `Log::open` to mean that the log had nothing to
keep.

**Fix.** Both commands use the scan of the log repair, which corrects single bits and finds the blocks
after a gap. A block that cannot be joined to the backup, or a damaged end, fails the restore. The new
`restore --accept-rollback` accepts that for one host, so that one bad disk does not make the operator
turn off the comparison on all of them. A directory without any readable block still counts as a lost
disk.

**Test.** `backup::surviving_disks::disk_with_a_flipped_bit_keeps_its_blocks`; `surviving_log::tests`
for gaps, a damaged end and an unfinished repair.

**Cost.** A log with a damaged end needs the option even if the backup has all that it ever had, which
nobody can know.
