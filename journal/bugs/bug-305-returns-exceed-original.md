# Bug 305: returns exceeded their original

**Found by** a model tester, on real processes.

**How it showed.** A bank sent several returns of the whole amount at once, and a transfer under the derived id of return 32. Returns 1 and 33 both settled, and `audit replay` convicted the region.

**Cause.** A return took the id after the highest used one. Two senders that had read the same returns, before and after that transfer, did not compete for one id.

**Fix.** A return takes the first free id after the last return. The auditor names an excess as an incident if it precedes protocol version 5, its numbers have a gap, and each return is within the amount that it states as returnable. A rejected return also leaves a gap, so the test is necessary but not sufficient; the excess is reported either way.

**Test.** `returns_never_exceed_their_original_in_any_order_with_other_uses_of_their_ids`, `another_request_under_the_last_id_uses_up_only_that_id`, `excess_after_a_skipped_number_is_an_incident_only_before_version_5`.

**Cost.** None. A replica of 0.4 keeps its rule until it is upgraded.
