# Bug 209: the Go verifier reported `held` behind a skipped hold

**Found by** an independent test of the verifiers.

**How it showed.** `checks/go` returned a plain `held` for a proof to which `verify-proof` adds `unproven` (bug 66).

**Cause.** `docs/formats.md` lacked the rule.

**Fix.** Rule 8 of "Verifying a transfer proof". The Go verifier returns `MayOmitEnding` with the status.

**Test.** The vectors "skipped hold" and "hold behind a skipped one", which both verifiers check. With the rule
removed from `verifyProof`, `TestTransferProofVectors/hold_behind_a_skipped_one` fails with "the status is {held false},
expected {held true}", and with it the test passes.

**Cost.** None.
