# Bug 432: a resend in a later schema version was `AM05`

**Found by** a model tester, on real processes.

**How it showed.** A pacs.004 had gained `Pty` around its parties, and a pacs.008 a type in `RltdDt`.

**Cause.** The canonical forms lacked both changes.

**Fix.** A return also matches under the other form of its parties. A typed `RltdDt` matches a recorded plain one.

**Test.** `a_resend_may_have_a_version_that_wraps_its_parties`, `a_resend_may_have_a_version_that_adds_a_type_to_the_date_of_a_document`.

**Cost.** A seventh encoding of each transaction. A resend that drops the type has other content, and stays `AM05`; that status says that the original may be paid.
