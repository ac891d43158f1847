# A large resend was paid again from a rewritten log

**Found by.** An independent search for siblings of known bugs.

**How it showed.** After two transfers were swapped in one follower's log, a resent batch of 17
items paid both again, with no alarm.

**Cause.** A lookup of more than 16 ids read blocks without hashing them, and took an event with
another id for a collision of the index's hash.

**Fix.** `History` verifies every block that it reads from the disk: the events against the header,
and the header against the root of the header tree, which is in memory. Only the small lookup hashes
less, one path for each event.

A sibling: a write looked its ids up before a certified head had confirmed the execution of the
stored log, so a rewritten log without a snapshot paid a resend again just before its quarantine.
The lookup now waits for that confirmation.

**Tests.** `no_kind_of_read_uses_a_rewritten_block` and
`resend_is_not_looked_up_in_an_execution_that_no_head_has_confirmed`, in
`storage_faults::quarantine`.

**Cost and limits.** A large lookup hashes each old block that it reads.
