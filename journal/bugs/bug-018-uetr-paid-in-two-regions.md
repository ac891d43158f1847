# Bug 18: one UETR was paid again from another region

**Found by.** An independent test of the ISO 20022 gateway.

**Symptom.** A resend with a debit account in `fra` was paid, although `fra` had credited the
original.

**Cause.** The gateway ignored the records that its region had received.

**Fix.** A received record uses up its id, and has secondary keys too. For a flagged payment that it
does not know, a region also asks each connected region for the transfer id, from protocol version
3.

**Tests.** `iso20022::resends::region_that_has_credited_a_payment_does_not_pay_it_again` fails on
0.2.0. `connected_region_is_asked_for_the_original_of_a_flagged_payment` covers the call.

**Cost.** A flagged first delivery waits for one WAN round trip, and about 1 s at most.

**Limit.** A local payment must settle without the WAN. So an unflagged payment asks no region, and
a flagged one settles if the other region is silent or has not yet recorded the original. Only a
resend that changes its debit account can reach another region.
`disconnected_regions_pay_one_uetr_once` is expected to fail.
