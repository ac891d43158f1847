# A flagged resend was paid when a connected region did not answer

**Found by.** A reading of the code, and then shown on a cluster.

**Symptom.** A flagged resend that debited an account in another region was paid again if the link was
connected with a round trip above 1 s, or the original's region was paused.

**Cause.** The caller took a timeout or `Unavailable` for "no such id". The callee also answered from
whatever it had executed, and from an index that it had not verified yet. Those two were not reproduced on a cluster.

**Fix.** The callee answers after a read barrier, and only from a verified index. Without an answer the
message gets 503, unless the link has become autonomous or an alarm has stopped it. The timeout follows
`enter_rtt_ms` and the number of ids.

**Tests.** `connected_region_is_asked_for_the_original_of_a_flagged_payment` and
`flagged_payment_waits_until_a_silent_region_answers_or_its_link_is_autonomous`. The first one used to
repeat its payment until the other region answered in time; it now accepts no second payment.
`used_ids::deposed_leader_does_not_deny_a_transfer_of_its_successor` and
`replica_answers_only_after_it_has_executed_the_acknowledged_transfers` fail without the read barrier.

**Cost.** A flagged payment that its region does not know, even a local one, waits for a ReadIndex in each
connected region. From a cut until the link is autonomous it waits 4 s, and can get 503.
