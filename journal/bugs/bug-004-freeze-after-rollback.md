# The freeze that must precede `resume-local-writes` was refused

**Found by** an independent test of the operator's procedures.

**Symptom.** After an accepted rollback, the operator's freeze got 503. It passed only after the
resumption, and a bank's retry spent the balance again in between.

**Cause.** Admission let only `Request::Administer` pass the alarm, and a freeze is a
`Request::ChangeAccount`.

**Fix.** An operator's changes of an account's status pass too. A bank's do not.

**Test.** `backup::accepted_rollback::operator_freezes_an_account_before_local_writes_resume`.
