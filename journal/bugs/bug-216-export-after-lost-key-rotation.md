# Bug 216: a lost key rotation of one region blocked `audit export` for all regions

**Found by** an independent test of the fixes of bugs 205 to 207.

**How it showed.** `fra` rotated its keys, returned from earlier snapshots, was attested, and rotated its keys again. Every
`export`, also into a new directory, then exited with 3 about `fra` and wrote no manifest. So `replay` exited with 1, and
checked nothing of `sg` and `va`. Without the second rotation, once `fra` had passed the height of the lost one, `export`
reported `invalid_reply` and left a `manifest.json` that both commands refused.

**Cause.** `export` ended at the first finding, and both findings are permanent. A manifest needed a statement of
every region that verifies with one chain of member sets. The same mistake had other forms:

- Any rollback or fork ended every extension of an existing export, for all regions.
- So did a stopped region that signs nothing, or that was shut down after its alarm.
- `replay` added the member sets of all blocks to one history while it executed them. A conflict was a `rule_violation`
  of the honest region that had recorded the second set.
- A statement with a retired key ended the replay of all regions, and a wrong transfer the check of all checkpoints.
- `verify-receipt --cluster` checked no region's receipts after a fork of any region's member sets.

**Fix.** `export` runs each step for each region, and a finding removes only that region from the later steps. The
manifest lists it in `omissions`. Its earlier copy stays and is replayed, because that may be the only copy of the lost
blocks. `replay` verifies an omission's evidence, and without evidence accuses no region, since a manifest is not signed.
It merges the member sets after the blocks, and a conflict is a `fork` of their signer. It lists all that it skipped, and
never exits with 0 if it skipped anything.

Exporting the faulty region under its own member sets was rejected: a statement with a key that another region knows
as retired can come from anyone who kept that key.

**Test.** `tampering::lost_key_rotation_does_not_prevent_the_audit_of_other_regions` repeats the case on real processes,
and `restore_to_before_a_key_rotation_is_detected` has a region that signs nothing. In `crates/cli/tests/audit`, the tests
with `member_sets`, `does_not_prevent`, `extension` or `omission` in their names, and
`rolled_back_region_keeps_its_copy_while_the_others_are_extended`, `wrong_credit_does_not_hide_diverged_checkpoints` and
`retired_key_of_one_statement_does_not_hide_the_rollback_of_another_region`.

**Cost.** A manifest with `omissions` has version 2, which earlier releases refuse. All others are unchanged. The surviving
chain of a region that has lost a key rotation is not replayed. Before `export` gives up on a region that does not answer,
it reads the alarms of all regions.
