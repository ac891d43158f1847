# Bug 356: an empty statement took over a minute after a mass expiry

**Found by** a model tester, after 400,000 holds of one account had expired in an outage.

**Cause.** For each cancelled hold, the section of the open holds read the cancellation's block, only to compare its height.

**Fix.** The channel says that the hold is cancelled, so one of the id index's candidates is its cancellation. If all of them are on one
side of the statement's last block, no block is read. Ending a page after a number of lookups was rejected: it shortens no
statement, and each page would discard the work of its other threads.

**Test.** `statement_does_not_read_a_block_for_each_cancelled_hold`.

**Cost.** None. A page still makes one index lookup for each cancelled hold that it passes.
