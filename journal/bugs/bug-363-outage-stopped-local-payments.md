# Bug 363: an upgraded ledger withheld new payments

**Found by** a model tester, on real processes.

**How it showed.** After one payment from another region under release 0.3, an outage stopped every local payment of the bank. A version 1 payment with a placeholder blocked later ones of its amount.

**Cause.** The home region knew which banks another region had debited, but not for which payments. The key of a version 1 payment treated a placeholder as an id.

**Fix.** Each replica of the home region stores the fingerprints of those payments, and asks only on a match. With a placeholder, the old record must also have the payee's bank or the content ([bug 437](bug-437-version-1-payment-resent-with-other-content.md)). See [the design](../iso20022.md#one-uetr-in-regions-that-reach-each-other).

**Test.** `outage_stops_no_new_payment_of_a_bank_that_another_region_has_debited`, `a_summary_is_not_paid_again_by_a_resend_that_keeps_only_its_transaction_id`.

**Cost.** About 40 bytes on disk, and twice that in memory, for each old payment in another region.

**Open.** A flagged payment still waits in an outage until its bank has the scope `home`: a cut-off region can record its original as JSON at any time, so the home region must either wait or risk paying twice. `outage_stops_no_flagged_local_payment` shows it. An unflagged payment without a UETR is still withheld if 256 version 1 payments have its amount and a placeholder.
