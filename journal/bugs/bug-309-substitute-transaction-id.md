# Bug 309: the ledger did not know the `TxId` of its own statement

**Found by** a model tester, on real processes.

**How it showed.** A pacs.028 with it was told that a resend is safe, the resend was paid, and a pacs.004 with it failed.

**Cause.** Only the statement knew that the transfer id replaces a missing `TxId`.

**Fix.** Queries, returns, cancellations and the check of a saved report accept it. A payment with it is withheld if it is flagged or has no UETR.

**Test.** `the_ids_of_a_statement_name_their_payment_in_a_query_a_return_and_a_cancellation`, `a_resend_under_the_transaction_id_of_a_statement_is_not_paid`.

**Cost.** One more index lookup for a `TxId` of 32 hexadecimal digits.
