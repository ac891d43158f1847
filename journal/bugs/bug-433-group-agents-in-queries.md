# Bug 433: a query or a return ignored the agents in its group header

**Found by** a model tester, on real processes.

**How it showed.** One about a relayed payment was `NARR`, with "another DbtrAgt".

**Cause.** The intermediary was read only from `TxInf`.

**Fix.** An agent of the message's header can confirm the payment's bank, and never contradicts it.

**Test.** `a_query_inherits_the_intermediary_in_its_group_header`.

**Cost.** None.
