# Bug 434: a return by another route lacked its original's UETR

**Found by** a model tester, on real processes.

**How it showed.** A pacs.004 of a JSON transfer, and a JSON return of a pacs.009, had no `UETR` in a statement, and a query with it was `NARR`.

**Cause.** The record took the UETR only from an original with payment ids, and a JSON return has only the original's transfer id.

**Fix.** A pacs.004 records the id of a JSON original as its UETR. A query's UETR also agrees if it determines the original's transfer id.

**Test.** `return_by_another_route_is_found_with_the_uetr_of_its_original`.

**Cost.** None.

**Open.** The entry of a JSON return of a pacs.009 still has no `UETR`, because that transfer id is a hash of it and the record has no field for it. `RtrInf` has the original's id. `statement_has_the_uetr_of_a_pacs_009_in_its_json_return` shows it.
