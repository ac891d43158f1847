# A log repair waited for entries that its peers had

**Found by.** An independent test of disk faults.

**How it showed.** With every log damaged in another place, the region stayed down: once its initial
hosts were replaced, and once each disk had caught up from its peers.

**Cause.** A replica under repair has executed nothing, so it knew only the members of the trust
root. And the salvage discarded all entries above the stored commit index before a gap with a change
of term, while a catch-up stores a commit index of 0.

**Fix.** The replica dials the member set that is stored next to its keys, and asks every connected
peer. The salvage keeps such entries as unconfirmed. Replicas under repair exchange where each term
ends in their logs, and Raft's log matching then shows which of them are still current.

Serving unconfirmed entries together with the requester's next one would need no new message, but
stalls when the logs have two gaps each.

**Tests.** `replacements_of_all_initial_replicas_repair_each_others_logs` and
`damage_around_changes_of_leader_is_repaired_after_every_disk_was_replaced`.

**Cost and limits.** One new message, of protocol version 3.
