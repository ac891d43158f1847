# Bug 307: an account under its old element name was ignored

**Found by** a model tester, on real processes.

**How it showed.** A pacs.008.001.06 with `PrvsInstgAgtAcct` debited the default account.

**Cause.** Only the digest knew the names of earlier schema versions.

**Fix.** The readers take both names from the digest's table. Of its other rows, only `BIC` is interpreted, and the assignment of a camt.056 had missed it too.

**Test.** `the_previous_agents_account_is_debited_under_its_name_in_any_version`.

**Cost.** None.
