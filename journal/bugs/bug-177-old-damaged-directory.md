# An old damaged directory forced `--accept-rollback`

**Found by** a review of the restore's checks.

**Symptom.** A replica with a damaged log end was restored with `--move-aside`, and rejoined. At any later
restore of the region, `create --from-disk` failed on that host, and `restore` needed `--accept-rollback`,
which would also have given up real blocks.

**Cause.** The damaged end of every `NAME.before-TIME` counted as possibly lost blocks, for ever.

**Fix.** It does not count once a later directory of the host has rejoined the region, and ends beyond all
that the old one shows. A rejoin needs an entry that is newer than anything that the replica has forgotten.
The intact blocks of the old directory are still compared. Comparing the directory's name with block times
would also cover a host that has lost its later directory, but would rest on its clock.

**Test.** `backup::surviving_disks::damaged_directory_is_no_obstacle_once_its_replica_has_rejoined`.
