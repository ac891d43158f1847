# The truncated cursor of an empty page repeated events

**Found by.** An independent test of the fixes of the clients.

**Symptom.** The `next_cursor` of an empty page got 200 without its last character.

**Cause.** The form of a cursor depended on the page's block hashes, and an empty page had none.

**Fix.** The reader keeps the hash of the block at its position.

**Tests.** `truncated_feed_cursor_is_refused_and_one_of_an_earlier_release_is_valid`.
