# Bug 376: a resent account opening got 429

**Found by** a model tester of access rights.

**How it showed.** A batch of openings used up `write_burst`. Its resend got 429, although a resend has no limit.

**Cause.** An opening has no id, so the lookup of resends cannot find it, and each one is a new event.

**Fix.** Exempting repeated openings would let a bank write without a limit. Instead, if a limit refuses a batch whose accounts all exist, the replica
finds their recorded openings in the index of listings, and answers with those. Nothing is written.

**Test.** `resent_openings_get_their_recorded_outcomes_at_the_write_limit`.

**Cost.** A refused batch of openings reads its accounts, and makes up to 8 searches. A batch with a rejected opening, or whose accounts
were first opened in over 8 separate runs, still waits for the limit.
