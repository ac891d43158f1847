# A truncated feed cursor repeated events

**Found by** an independent test of the connectors.

**Symptom.** A cursor without its last character got 200, and the feed resumed at a tenth of its sequence
number.

**Cause.** The checksum covered only the feed's identity. The block in the cursor was checked, but not that
the event is in it.

**Fix.** The replica reads the cursor's event and compares its block. That cannot detect 64 cut to 6 if one
batch has both events. So from protocol version 3 the number states its length, with one leading zero for each
digit after the first: `064` cut to `06` is invalid.

A checksum at the end was rejected: a cursor cut just before it is a valid released one, and cut further it
has the old fault. The zeros first applied at every version, and the fixture of 0.2.0 showed that this changed
released replies.

A cursor that was issued before version 3, and is cut to another event of its own block, is that event's
cursor byte for byte. No server can tell the two apart.

**Tests.** `activity::truncated_feed_cursor_is_refused_and_one_of_an_earlier_release_is_valid` tries every
length, and failed before.

`earlier_release_cursor_that_is_truncated_within_its_block_is_refused` is expected to fail.

**Cost.** A request with a cursor reads one more event. A cursor grows by one character for each digit of its
number after the first.
