# Bug 262: one file that could not be opened made a backup from a disk copy nothing

**Found by** an independent test of backups, on an emulated device.

**How it showed.** Opening `identity` or the empty spare segment failed with `EIO` or `EUCLEAN`. `backup create --from-disk`
copied none of 210 intact blocks, and `restore --accept-rollback` failed on that host too.

**Cause.** Those errors count as a failed disk. That suits a replica, which must stop, but the commands only read.

**Fix.** On a disk that is opened read-only they count as damage of that one file, as `EBADMSG` already did.

**Test.** `unreadable_inode_is_damage_only_on_a_read_only_disk` in `storage`. The finder's script covers the commands.
