# Bug 272: a withdrawn attestation left a replacement disk unverified instead of behind

**Found by** an independent reading of the fix of bug 222.

**How it showed.** In a group test, an empty replacement disk was attested, copied half of the log, and rebooted. That
withdraws the attestation, but the disk started as unverified, so it could count after a power cut with half a log.

**Cause.** A replacement disk has rejoined exactly if its stored commit index is above 0. The index was frozen only while
the member was behind, and an attestation hid that.

**Fix.** The index stays frozen until the proof outlasts a restart.

**Test.** `attestation::replacement_disk_is_behind_after_a_reboot_that_withdraws_its_attestation`.

**Ruled out** by the same reading: that the output drops a report of a commit, or of an attestation, and keeps the grant that
follows it. The output drops by term, and neither report has a lower term than its grant.
