# Bug 414 (open): a skip is too short if the last surviving checkpoint is in the future

**Found by** a model that looked for other uses of Unix times after [bug 411](bug-411-time-reset-defeats-lost-cancellations.md), in the gateway's test cluster.

**How it showed.** The only region was backed up with its clocks 1 h ahead, was reset, published for 100 s, and was restored. It skipped 64 numbers, and published the others again.

**Cause.** The [bound](../lost-knowledge.md#checkpoint-numbers) counts the seconds since that checkpoint's time, and no surviving record says how wrong that time was.

Counting from the start of the time's epoch would be safe, but stores about 31 million placeholders for each year since then. Counting from the last checkpoint that is not in the future
helps only until the clocks have caught up. Neither was built.

**Test.** `losses::lost_numbers_are_skipped_if_the_last_surviving_checkpoint_is_in_the_future` is expected to fail.
