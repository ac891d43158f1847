# One restored host stopped a region whose other disks were current

**Found by** an independent test of restores.

**Symptom.** A region's restore was abandoned after one of five hosts, because the other disks proved
intact. That host won the election with the oldest log. The others neither acknowledged nor deposed it,
so no request succeeded.

**Cause.** As in [the host that a restore left out](bug-103-host-left-out-of-restore.md), the restore's
term outranked every log. That fix alone leaves no leader, since the restored host also refuses its
vote, and the election waits for every voter.

**Fix.** A member whose log ends with a restore's entry is behind once a candidate shows an unrestored
log that reaches that index. The others then need not wait for it, and it catches up.

**Test.** `backup::surviving_disks::restored_minority_catches_up_with_a_majority_that_was_not_restored`.

**Cost.** The region adopts the restore's term, and so abstains from global quorums until its next
checkpoint.
