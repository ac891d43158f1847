# The SDK reported an unknown outcome on every resend

**Found by.** An independent test of the clients.

**Symptom.** A settled write raised `OutcomeUnknownError` each time: for a deadline in a daylight
saving transition, an id as a string, or a moved receipt file.

**Cause.** The receipt was compared with the caller's objects, and Python finds such a time unequal
to every time of another zone. The receipt file was created only once.

**Fix.** The receipt is compared with the fields decoded from the bytes that were sent. Each append
creates the file, and its member sets, if they are missing.

**Tests.** `test_receipt_matches_any_representation_of_the_request`, and
`test_archived_receipt_file_is_created_again_with_its_member_sets`.

**Cost.** Each request is parsed once more.
