# Bug 257: a failed extension destroyed the earlier export's proof of a rollback

**Found by** an independent test of the auditor. The fix of bug 246 caused it.

**How it showed.** `replay` named a rolled-back region. After a second `export` to the same directory had failed, `replay` of the
unchanged earlier export reported the rollback without a region. The exit status stayed 3.

**Cause.** An extension replaced `start-statements.json` when it began, but `manifest.json` only when it ended.

**Fix.** One function writes both files: at the start of a first export, and at the end of every export.

**Test.** `failed_extension_keeps_the_proof_of_a_rollback` in `crates/cli/tests/audit`.

**Limit.** The files are replaced one after the other. After a crash or a write error between the two, `replay` reports the
rollback without a region until the next complete export. Such a pair cannot accuse an honest region, because the nonce of the
signed statement must be the hash over the file's statements.
