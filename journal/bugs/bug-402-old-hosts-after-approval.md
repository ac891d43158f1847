# Bug 402: old hosts acknowledged writes after an approval

**Found by** a model that read the code of 0.4.0.

**How it showed.** Hosts that started again after the approval elected a leader, and settled local transfers that the readmission then discarded. No alarm was raised.

**Cause.** The other regions ignore the heads of a retired epoch, and told it so only after `declare-loss`.

**Fix.** From an approval until the new epoch's first head, a region sends the same signed declaration for all earlier epochs. The old chain
stops once every other region has sent it.

**Test.** `old_hosts_that_start_after_an_approval_refuse_writes`.

**Cost.** One message a second during a readmission. Old hosts that are cut off from another region still run, which the attestation must exclude.
