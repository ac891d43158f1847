# Bug 341: `iso20022 submit` succeeded for a payment that never arrived

**Found by** a model tester, on real processes.

**How it showed.** A pacs.028 was answered with `PDNG` `AG09`, and the command exited with 0.

**Cause.** It counted such a status only for payments and returns.

**Fix.** It fails unless each transaction has an outcome, whose receipt the client has verified.

**Test.** `command_fails_for_a_query_about_an_unknown_payment`.

**Cost.** None.
