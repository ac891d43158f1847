# A replica that restarted often never advanced its scrub

**Found by.** A review of the journal.

**How it showed.** A replica whose processes each verified less than 1 MiB began every pass at the
same position.

**Cause.** The position was stored once per MiB.

**Fix.** It is stored after each step of 64 KiB.

**Tests.** `scrub_advances_if_each_process_verifies_less_than_a_mebibyte`.

**Cost and limits.** One small unsynced write per step.
