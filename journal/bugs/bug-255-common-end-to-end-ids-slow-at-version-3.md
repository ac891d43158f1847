# Bug 255: payments with a common EndToEndId stay slow at version 3 (open)

**Found by.** An independent test of the fix of bug 239.

**Symptom.** Under 0.2.0 a bank sent 600 payments without UETR and `TxId` for each of four `EndToEndId`. At
version 3, 32 senders of messages with one payment of each reached 5 to 25 messages/s instead of about 100,
at a load average of 70 to 160. In 3 of 6 runs the calls timed out. With five such ids and 2 million
earlier payments, about a quarter of the calls timed out. No wrong payment was seen.

**Cause.** For up to 4 scanned sequences, a second lookup and the precondition have all 8,192 ids of each.
With more, the precondition has the key of each `EndToEndId`, and reads all of its index entries.

**Why it is open.** Omitting both guards at version 3 is unsafe. An attempt reads the version once, so one
that began before the activation can be recorded after it, without an origin. If a concurrent, edited
resend has that payment at an index over 256 lower (over 4 in a message with many `EndToEndId`), for example
because it omits invalid payments, only these guards show the record to it.
`a_delayed_version_2_record_at_another_index_fails_the_precondition` checks them. A fix must first make the
leader refuse such a record after the activation; that was not attempted.

**Test.** `a_payment_with_a_common_end_to_end_id_has_a_small_precondition`, an expected failure.
