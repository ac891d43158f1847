# Bug 374: holds expired late behind a large backlog, or behind unordered deadlines

**Found by** a model tester: 15 s late behind 6.5 million holds, and 93 s late behind 400,000 unordered deadlines.

**Causes.** At the first deadline, the expirer read every unsent channel batch in order. And it read a new channel batch only
if no known one was overdue.

**Fix.** It skips the channel batches that closed while no unsent hold had a deadline. Every fourth read prefers an unread
channel batch, and new ones precede those that a leader has inherited.

**Tests.** `crates/geo/src/expiry/tests.rs`.

**Cost.** While there are unread channel batches, overdue ones get three quarters of the reads.

**Open.** A new leader still reads the inherited channel batches in order, at about 2.4 s for each million holds:
`inherited_hold_expires_behind_a_large_backlog` is expected to fail.
