# The reason of a restore's refunds

A [readmission](bugs/bug-323-unlisted-refunds-of-readmission.md) and a [restore](lost-knowledge.md#holds-that-may-have-been-cancelled) refund the holds that the lost blocks may have cancelled.
They used the reason `cancelled`, on which a bank's software closes a payment for good. From protocol version 5 the reason is `region_restored`, and the ISO 20022 code is
`ED05` (settlement failed).

The reason travels to the destination in the channel batch's mask, which had one bit set for each of two reasons.

| Option | Verdict |
|---|---|
| A third bit set | It changes the mask's size, by which a stream item is split, and the layouts of snapshots, packed batches and audit states. Each needs a migration |
| Keep `cancelled` in the mask, and the new reason only at the source | The two regions would report different reasons, and a later readmission rebuilds the source's events from the mask |
| **Both bits, which version 4 treats as invalid** | Chosen. No layout changes, and only a mask that uses it has version 5 |

A mask in a stream must now be canonical, as `docs/formats.md` and the Go verifier already required. So one with both bits that claims version 4 is still evidence against its region.

The refund is the command `RefundUnsentHolds`, and not a request: no bank can send it, and it takes the path of an expiry. A rebuild may use it before version 5 is active, because the backup
can precede an activation whose refunds the destination has seen.

**Tests.** `refund_of_a_readmission_has_its_own_reason`, `payment_that_a_restore_refunds_is_not_reported_as_cancelled`, `recovery_lists_exactly_the_holds_that_it_refunds` (with the auditor's replay),
`refund_after_a_restore_needs_version_5_and_a_hold_outside_the_tree` and `backup_of_version_4_refunds_with_a_reason_of_that_version`. The tests that expected `cancelled` after a recovery now expect the new reason.
The mask's unit test required that no hold has both bits; it now requires that of an encoding of version 4.

**Cost.** Verifiers and SDKs of 0.4.0 cannot decode these events. A hold that its bank did cancel in a lost block also gets the new reason, since nothing shows that cancellation.

**Open.** A readmission's verdict `refund`, which ends holds of *other* regions, still gives `cancelled`. With the new reason, seed 381 of the closure group failed: the source had not
activated version 5, and recorded outcomes of that version. The rebuild needs the source's active version in its evidence first.

**Limit.** A backup from before the activation still refunds as `cancelled`, and only the operator's list tells those refunds apart.
The auditor requires version 5 or a rebuild for the reason, but not that a recovery preceded it. It cannot check a bank's request for `cancelled` either.
