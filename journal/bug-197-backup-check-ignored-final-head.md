# Bug 197: `backup check` ignored a final head by which another region had ended holds

**Found by** an independent test of two restores in a row.

**How it showed.** A stopped source released a hold by the destination's final head. The destination then lost its
disks, and a backup without that credit passed the check. The transfer stayed `settled`, and its money was gone.

**Cause.** The source's state kept no final head, so it reported an earlier one to the check.

**Fix.** The state keeps it, and `/v1/admin/recorded-heads` reports it. It replaces even a higher head, so that a
backup of a chain that did not survive, which can have credits of refunded holds, fails the check too.

**Test.** `accepted_rollback::backup_must_contain_the_final_head_by_which_a_peer_released_a_hold`.

**Cost.** One head in the snapshot for each stopped channel.
