# Bug 431: a query with one unknown id denied a settled payment

**Found by** a model tester, on real processes.

**How it showed.** A pacs.028 with a known UETR and a foreign `ClrSysRef`, or a known `TxId` and an added UETR, was `AG09`.

**Cause.** Only the highest-ranking id was looked up.

**Fix.** The others are looked up too, and a payment under one makes the answer `NARR`.

**Test.** `a_query_with_one_known_and_one_unknown_id_denies_no_payment`.

**Cost.** More index lookups for a query with several ids.
