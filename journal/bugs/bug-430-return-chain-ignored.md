# Bug 430: a pacs.004 paid another bank than its `RtrChain` named

**Found by** a model tester, on real processes.

**How it showed.** Two banks had used one `TxId`, and the region had only the other bank's payment.

**Cause.** Only `InstdAgt` was read as the payee of a return.

**Fix.** Without a member there, the original's sender must be among the chain's members. The chain's ledger accounts must agree too, and an agent that names two banks matches none.

**Test.** `a_return_selects_only_a_payment_from_the_payee_of_its_chain`.

**Cost.** The return of a relayed payment must name the intermediary that paid it.
