# Bug 434: a return by another route lacked its original's UETR

**Found by** a model tester, on real processes.

**How it showed.** A pacs.004 of a JSON transfer, and a JSON return of a pacs.009, had no `UETR` in a statement, and a query with it was `NARR`.

**Cause.** The record took the UETR only from an original with payment ids, and a JSON return has only the original's transfer id.

**Fix.** A query's UETR agrees if it determines the original's transfer id.

**Test.** `return_by_another_route_is_found_with_the_uetr_of_its_original`.

**Cost.** None.

**Open.** The statement's entry still has no `UETR`; `RtrInf` has the original's id. Deriving it would change closed statements, and for a pacs.009 that
id is a hash. Recording it in a new pacs.004 was built and reverted: the independent checker takes a UETR that the message did not have for a wrong record.
`statement_has_the_uetr_of_the_original_in_a_return_by_another_route` shows it.
