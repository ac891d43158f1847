# A key rotation hid a rollback

**Found by** a search for siblings of the restore bugs.

**Symptom.** After a lossy restore and `admin rotate-key`, a real receipt was "invalid", with no evidence, and
`audit watch` panicked.

**Cause.** The rotation retired the key below the heights that it had signed in the lost blocks. Evidence
required a key that is valid at its height, and `report_evidence` assumed that a verified value stays valid.

**Fix.** Evidence accepts the keys of earlier sets, as alarms already did. Such a receipt is never verified,
but is compared with the chain: a contradiction is a finding, which names the other possible cause, a kept
copy of the key. That key gains no power, because it could already sign a false receipt for one of its own
blocks. `export`, the Go verifier and the test vectors follow the same rule.

**Tests.** `key_rotation_does_not_hide_lost_blocks` failed before. It covers a chain that is still shorter,
and one that has grown again. `retired_key_is_never_accepted_for_a_block_of_the_chain` guards the other
direction.
