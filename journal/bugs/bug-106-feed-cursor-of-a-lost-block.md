# A cursor of a lost block was accepted after a restore

**Found by** two independent tests, of the core and of clients' records.

**Symptom.** A region was restored from a backup while its ledger time was paused. A bank continued from a
cursor of the lost blocks, got 200, and never saw five new transfers.

**Cause.** A cursor identified its block by height and time, and a new block can have both of a lost one.

**Fix.** From protocol version 3, a cursor has 44 bits of its block's hash in place of the time. That hash
covers all earlier blocks too. Replicas of earlier releases compare the field with the time, so the new form
waits for the activation. A cursor with a time stays valid, and must now also match its event's sequence
number; it has nothing else to compare.

**Tests.** `clocks::feed_cursor_of_another_block_with_the_same_height_and_time_is_refused` failed before.

**Cost.** One hash of a header for each block in a page. An event's cursor has another text after the
activation.
