# After a restart, the release of an archived hold stopped every feed again

**Found by** a model tester, in the fix of bug 357.

**Symptom.** With the archive down, a bank with only local blocks got 503 after a restart, if one of the released holds' batches had a cancellation, or there were 400 batches.

**Cause.** The state drops the masks of resolved batches, so a start could not verify such a batch, and discarded it with all earlier ones. At most 256 batches were retained.
And retention followed the index's last segment, but a start resumes after the last whole leaf in the snapshot. A first fix missed that, and still failed with 400 batches.

**Fix.** A start derives the mask from the received outcomes and the skips, and verifies it against the batch's leaf. Storing the batch's hash instead would have let an editor of the
data directory forge it. Up to 16,384 batches stay, from the snapshot's last leaf on.

**Test.** `start_retains_many_resolved_batches_although_one_has_lost_its_mask`.

**Cost.** Up to 16,384 resolved batches for each channel stay on disk, and a start reads them. Beyond that, or if the outcomes do not give the mask, as after a stopped channel, the indexer needs the archive.
