# Bug 323: a readmission refunded an outage's backlog, and listed none of it

**Found by** a model tester. A region with 200 unsent holds was lost in an outage and readmitted. All were refunded as `cancelled`, `readmit` reported none, and the manual told banks not to resend such transfers.

**Cause.** A lost block may have cancelled any hold outside its channel's tree, so the rebuild cancels them all. The report had no field for them, nor for the holds that it abandons after an alarm.

| Option | Verdict |
|---|---|
| Deliver the backlog | Unsafe. A bank that cancelled a hold in a lost block may have paid it another way, and no survivor shows which |
| Abandon the backlog, which refunds it as `channel_stopped` | The abandoned count is a prefix, so it would also refund the holds in the tree, which only need delivery |
| A reason of its own | Not built. A mask has bits for two reasons, and is part of the channel's leaves, the proofs and every verifier. A backup at version 4 could not use it |
| **List the holds, and have their banks pay again under new ids** | Chosen |

**Fix.** `readmit` writes `refunded-holds.json`, and counts its items in the report. It derives the list from the state before and after the rebuild, so a stored plan gives the same one. The list omits each
cancellation that the backup or a destination has. The manuals tell banks what to do with it.

**Tests.** `region_that_is_lost_in_an_outage_lists_the_backlog_that_it_refunds` is a drill with the links cut. The drills under load now compare the list with their own computation, and require that on a connected
link only the holds after the backup's last signing point are refunded. `readmission_after_a_closure_ends_every_hold_once` covers an abandoned hold.

**Cost.** `readmit` reads each unresolved channel batch once more, and keeps the list in memory.

**Still open.** These holds report `cancelled`, or `DS02`, like a bank's own cancellation. Only the operator's list tells them apart. `refund_of_a_readmission_has_its_own_reason` is the expected failure.
