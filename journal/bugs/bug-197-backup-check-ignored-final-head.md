# Bug 197: `backup check` ignored a final head by which another region had ended holds

**Found by** an independent test of two restores in a row.

**How it showed.** A stopped source released a hold by the destination's final head. The destination then lost its
disks, and a backup without that credit passed the check. The transfer stayed `settled`, and its money was gone.

**Cause.** The source's state kept no final head, so it reported an earlier one to the check.

**Fix.** The state keeps it, and `/v1/admin/recorded-heads` reports it. It replaces even a higher head, so that a
backup of a chain that did not survive, which can have credits of refunded holds, fails the check too.

**Test.** `accepted_rollback::backup_must_contain_the_final_head_by_which_a_peer_released_a_hold`.

**Cost.** One head in the snapshot for each stopped channel.

**A later final head replaces an earlier one.** A review asked whether that can hide a credit; this answer is from
reading the code. Only the endings of holds store a head, and `RecordFinalHead` does not. All final heads of one
chain have the same decisions. Another chain answers only after its operator has repeated `resume-local-writes`,
which selects it, so the check must then require that one.
