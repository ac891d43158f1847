# A damaged watch state gave an unsigned root, and accused an honest region

**Found by** an independent test of the verifiers.

**Symptom.** With one flipped bit in `checkpoint_tree`, `audit watch` printed a root that no region had
signed, and later reported `invalid_reply`.

**Cause.** Only the witnesses in the file were verified. `checkpoint_tree` and `last_checkpoint` were trusted.

**Fix.** Version 2 of the file has a statement that signs exactly `checkpoint_tree`, and the tree before the
last checkpoint, which proves that leaf. A round that ends early saves the last signed tree.

**Tests.** `damaged_checkpoints_in_the_state_file_are_refused_and_accuse_no_region` failed before.
`state_file_of_version_1_keeps_its_pins` and `state_file_of_an_incomplete_round_is_valid` cover the new paths.

**Cost.** Nothing proves the last checkpoint of a version 1 file, so its watcher verifies all checkpoints once
more, against the same witnesses. Release 0.2.0 cannot read version 2.
