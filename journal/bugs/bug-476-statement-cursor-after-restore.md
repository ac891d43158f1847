# Bug 476: a statement cursor of lost blocks was accepted

**Found by** a model tester of recovery.

**How it showed.** A bank read the first page of a closed statement, and the region was restored to an earlier height. The second page
closed the statement with a lost debit in its totals.

**Cause.** Unlike those of feeds and listings, the cursor had no tag of the chain. Only the last page of entries compared a balance.

**Fix.** From protocol version 5, the cursor has 64 bits of its last block's header hash, and each page compares them. The tag follows the
released encoding, so a cursor of release 0.4 still works. Below version 5, a replica of 0.4 may get the cursor, so it has no tag.

**Tests.** `statement_cursor_of_a_replaced_block_is_refused_on_every_page`, `statement_cursor_keeps_its_block_tag_and_needs_none`.

**Cost.** 11 characters, and one read of a hash for each page.
