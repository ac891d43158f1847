# Bug 257: a failed extension destroyed the earlier export's proof of a rollback

**Found by** an independent test of the auditor. The fix of bug 246 caused it.

**How it showed.** `replay` named a rolled-back region. After a second `export` to the same directory had failed, `replay` of the
unchanged earlier export reported the rollback without a region. The exit status stayed 3.

**Cause.** An extension replaced `start-statements.json` when it began, but `manifest.json` only when it ended.

**Fix.** One function writes both files: at the start of a first export, and at the end of every export. That left a crash
between the two files, which a review of the fix named. So an extension first copies the statements that belong to the
manifest to `previous-start-statements.json`, and `replay` uses the file whose hash is the nonce of a statement in the manifest.

**Tests.** `failed_extension_keeps_the_proof_of_a_rollback` and
`extension_that_stops_before_its_manifest_keeps_the_proof_of_a_rollback` in `crates/cli/tests/audit`. Each failed without its part.

**Cost.** One more small file in an export that was extended.
