# Bug 343: the two banks of a payment got different settlement times

**Found by** a model tester, on real processes.

**How it showed.** After an outage between the credit and the release, the payer's time was later by the whole outage.

**Cause.** The source reported the time of its release.

**Fix.** It asks the destination for the time of the credit, and reports none without an answer. A time in each outcome would have changed the encoding of plain traffic.

**Test.** `settlement_time_of_a_held_payment_follows_the_outage`.

**Cost.** A round trip for a payer's report about a settled cross-region payment. That report has no time before protocol version 5, or in an outage. Statements are unchanged.
