# Bug 237: two restores with one clearance reused their terms

**Found by** an independent test of restores, as a lead from the code. It was shown in a group test only.

**How it showed.** A region that was restored twice with one `clearance.json` continued in the same term both times.
Different blocks then had the same height and term, by which logs, backups and feed cursors are compared.

**Cause.** The restore's entry follows from the clearance, and only an attested election skipped terms.

**Fix.** The first election after a restore always skips a random number of terms, out of about a million.

**Test.** `restore::restores_with_the_same_entry_continue_in_different_terms` in `crates/consensus/tests/group`. No cost.

**A regression.** An independent test found that `check --accept-rollback` then covered no host in a second restore.
The skipped terms made the first restore's log look like a continuation of the second, as an attestation could
already. `restore` now compares the term of the log's own restore entry. The test is
`accepted_rollback_covers_the_blocks_after_an_earlier_restore`.
