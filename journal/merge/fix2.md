# m-fix2: find 4 (a rolled-back region expires a credited hold)
Fixed in 9503bbfd. From version 4, the first block after an election without a proven quorum (except at creation) is
`SetHeadConfirmed(peer, false)` for every peer, as after `backup restore` (replica/src/consensus_actor/cancellation_fence.rs). No format changes.
Cost: after a power loss of a whole region in an outage, no hold is cancelled or expires until the link returns.
The cause is in the 409's `detail` (static text) and the leader's log. Docs: guarantees.md, transfers.md, disk-faults.md, journal/cancellation.md. No existing test changed.

## Checked
- The script: BUG OBSERVED before; afterwards settled on both sides, payer 900.
- storage_faults `cancellation_fence::`: 3 pass; 2 fail without the fix, the third is the control. With `local_writes::`, `resumption::` and one foreign_files test: 49 pass.
- `fixed_seeds_pass_and_reach_every_counter` passes. The extra block can change seeds' schedules, so that is no evidence that seed 84's handover is fixed.
- clippy of zledger-replica with tests.

## Left to do
1. Open, no test and no known-issues line (only the exception in guarantees.md): blocks lost below version 4, then `activate-version 4` before the peer is reached, leave no fence.
   b23baa3f makes holds from before the activation expire, so this needs no bank's request. Read, not run. Fix: fence at the activation if no checkpoint covers the last loss (`find_restore_height`).
2. Not run: the other storage_faults tests, cluster tests, HTTP tests, 200 new seeds, checks/promises. The in-process tests cover cancellation; expiry is covered only by the script.
3. `/v1/status` does not show the wait, and the ISO 20022 refusal keeps its general text.
4. Changelog, if wanted: "After a restore or a power loss, a region cancels and expires no hold until the destination has accepted its head."
