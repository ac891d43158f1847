# Bug 216: a lost key rotation of one region blocks `audit export` for all regions

**Open.**

**Found by** an independent test of the fixes of bugs 205 to 207.

**How it showed.** `fra` rotated its keys, returned from earlier snapshots, was attested, and rotated its keys again. Every
`export`, also into a new directory, then exited with 3 about `fra` and wrote no manifest. So `replay` exited with 1, and
checked nothing of `sg` and `va`. Without the second rotation, once `fra` had passed the height of the lost one, `export`
reported `invalid_reply` and left a `manifest.json` that both commands refuse. Neither command reports success, and
`watch` continues with the other regions.

**Cause.** `export_history` ends at the first finding, and both findings are permanent. A manifest needs a statement of
every region that verifies with one chain of member sets. After such a rollback the regions disagree on that chain.

**Fix.** None, and none was tried, for lack of time. By the code, it is not enough that `export` continues. `replay` adds the
member sets in all regions' blocks to one history, and reports a conflict as a `rule_violation` of the region whose block
has the second set, which can be an honest one. It also fails on a statement with a retired key (`check_current_keys`).
A fix needs a manifest that can omit a region and hold the finding, and a replay that keeps both sides of the fork apart.

**Test.** `replay::fork_of_member_sets_does_not_prevent_the_replay_of_other_regions` and
`replay::lost_key_rotation_does_not_prevent_the_replay_of_other_regions` in `crates/cli/tests/audit`, both expected to fail.
