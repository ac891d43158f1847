# Bug 85: a rejection used up the id of the right message

**Found by.** An independent test of the ISO 20022 gateway.

**Symptom.** A corrected message after some `FF01`, a cover after its pacs.009 advice, and an
original after its copy were never paid.

**Cause.** These rejections were recorded, so that an earlier record under the id would take
precedence.

**Fix.** The lookup now finds that record first, and without one they are not recorded. Version 1
still records them, because a replica of 0.1.0 would pay the same message.

**Test.** `iso20022::resends::malformed_message_copy_and_advice_leave_their_id_unused` fails on
0.2.0.

**Cost.** Such an `AG03` has no receipt, which a client of 0.2.0 reports as an unverified reply.
