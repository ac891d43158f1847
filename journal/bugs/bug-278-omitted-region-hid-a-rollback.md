# An omitted region hid the name of another region that was rolled back

**Found by** an independent test of the auditor.

**How it showed.** `replay` named a rolled-back region. Once a second region had a finding, each extension omitted that one and kept its
earlier copy, and `replay` reported the first rollback without a region. Exporting again did not help. The exit status stayed 3.

**Cause.** The proof of order required a start statement of every replayed region. The earlier copy of an omitted region has none.

**Fix.** `replay` looks for one region that has recorded a lost head, directly or in a checkpoint, in blocks that its start statement covers.
The accused region's statement must still be signed over that start statement. The finding names that record.

**Tests.** `omission_of_one_region_keeps_the_proof_of_the_rollback_of_another` failed without the fix.
`part_of_a_later_export_does_not_accuse_another_region_of_a_rollback` requires that the proof and the record are of the same region.

**Cost.** After a rollback without evidence, `replay` reads the recorded heads and checkpoints once more. If only an omitted region has
recorded a lost head, no signature shows the order, and the rollback still names no region.
