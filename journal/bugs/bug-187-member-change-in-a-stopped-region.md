# Bug 187: a stopped region's member change split the honest regions' checkpoints

**Found by** two independent tests: a check of recorded traffic across restores, and one of cross-region faults.

**How it showed.** `sg` was restored with `--accept-rollback`, and then rotated its keys or replaced
replicas. After their next leader change, `fra` and `va` logged that their global logs had diverged, and
served different roots for one checkpoint number from then on.

**Cause.** The new set's height was below the lost head that every checkpoint keeps, and so retired that
head's keys. Once the cache of certificates was empty, an entry with it counted as a fork of the keys.

**Fix.** A head of a stopped region that another region relays is admitted with a majority of any earlier
set. Its own messages are still dropped. Refusing the set instead would not do: it can arrive before the
alarm or the lost head, and the final head needs it.

**Test.** `members::rotation_below_a_lost_head_does_not_split_the_checkpoints` in `geo`, with the rotation
before and after the alarm, and with a region that was cut off throughout. The harness's checker now verifies
the checkpointed heads of a rewritten region as evidence; those of all others are verified as before.

**Cost.** An auditor that has the later set cannot verify that head. It takes the head as evidence
of the rollback, and checks the later checkpoints (bug 206).
