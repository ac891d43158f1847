# Bug 466: `verify-proof` did not say that details were missing

**Found by** a model tester, in the code. A proof whose details are replaced by their digest has the same root, and looked like that of a transfer without any.

**Cause.** The verifier showed the details if it had them, and otherwise nothing.

**Fix.** `unchecked` has `details`, and the report `are_details_concealed`.

**Test.** The edited proof in `cluster/details.rs`.

**Cost.** None.
