# Bug 7: a disk that was restored with its marker counted as current

**Found by** an independent test of restored disks.

**How it showed.** A replica's data and runtime directories were copied, and put back without a reboot.
With three stale replicas it elected a leader, and settled transfers were lost and paid again.

**Cause.** The marker was bound only to the boot id, so a copy from the same boot proved an old disk.

**Fix.** The marker file has the time of its write. Only the kernel sets a file's change time, so a
copy that is put back, as a new file or in place, has a later one. If that is 250 ms or more after the
stated time, the marker is ignored, and the election waits for every voter. The file also names its
own inode.

The first version had only the time, and accepted the markers of earlier releases. An independent test of
that fix lost transfers with a copy that was made at once and later renamed, and with a copy from before
an upgrade. Either check alone is not enough: the inode misses a copy in place.

**Test.** `replica_faults::disk_restored_with_its_marker_and_three_stale_replicas_do_not_form_a_majority`, and
`renamed_copy_and_marker_of_an_earlier_release_prove_nothing`.

**Cost.** Two clock reads for each marker write. A `chmod` or `chown` of the file while the replica is
stopped acts like a reboot, and so does the first start after release 0.1 or 0.2.

**What cannot be fixed.** A virtual machine that resumes from a memory snapshot, or a file system that
is rolled back below the kernel together with the runtime directory, keeps the change time. That
replica and three stale ones then have exactly the state of four correct survivors of which one was
paused. The brief requires those to continue. Expected failure:
`voter_wait::member_resumed_from_a_memory_snapshot_loses_no_entry`.
