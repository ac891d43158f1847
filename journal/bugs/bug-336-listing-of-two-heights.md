# Bug 336: a page of a listing mixed two heights

**Found by** the model tester that checked a record of clients' traffic.

**How it showed.** A complete page of accounts had a debit, but not the new account that received it. A bank that always had an open hold was shown none.

**Cause.** The search ended at one height, while the balances, the statuses and the test for an open hold used later ones.

**Fix.** A search fixes a height and its view before it starts, and finds, filters and describes transfers as of that height. Balances exist only at the executor's present
height. So a page of accounts is complete only if a second search finds no opening after the first, and otherwise has a `next_cursor` at that opening.

**Test.** `complete_page_of_accounts_has_all_the_money_whenever_another_is_opened_and_paid`, `holds_that_end_during_a_search_stay_in_its_page`.

**Cost.** The last page of accounts scans the open segment of the index once more.
