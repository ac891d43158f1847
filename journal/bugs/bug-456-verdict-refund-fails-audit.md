# Bug 456: a verdict's refund of a refused hold failed the audit, and had no valid proof

**Found by** a model developer, with a process test for bug 404. A region refused a hold, and was lost before the source learned that. A verdict refunded the hold as `channel_stopped`.
Once a readmission accepts that backup, the two chains have different reasons for one refund.

**Cause.** The replay and the proof verifiers required a refund to have its refusal's reason. The simulator's operator gave no verdict in this situation, so no seed showed either bug.

**Fix.** The replay accepts the pair where a recorded verdict covers the hold, and the Rust and Go verifiers accept `channel_stopped` after any refusal. Omitting the refusal from the proof was tried first, but a proof must
have each step that its checkpoint covers. The simulator's operator no longer avoids the case.

**Test.** `verdict_that_refunds_a_refused_hold_agrees_with_the_backup`.

**Cost.** The verifiers of 0.4.0 reject the proof of such a transfer.
