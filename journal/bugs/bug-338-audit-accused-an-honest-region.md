# Bug 338: the audit accused honest regions

**Found by** model testers, in four ways.

**Causes.**

1. A replay from a state root applied a rule to a page of holds before it had hashed the page, so a flipped bit was a `rule_violation`.
2. It did not load a channel's closure, which outlasts the alarm until the readmitted region's first head, so an intact state was a `hash_mismatch`.
3. The heads of consecutive checkpoints were compared even if a readmission had given them up.
4. A bank could read no head, so its watcher saw no approval and reported the loss as a fork.

**Fix.** All pages are hashed first, and each `hash_mismatch` names the files that may be damaged. The closure is loaded; a state with skipped holds is refused with status 1, since it lacks the ended ones. A lost head contradicts no other. A bank reads concealed heads, which have the approvals ([design](../watch-state.md)).

**Test.** `replay_starts_at_a_state_root_and_recomputes_the_later_ones`, `state_before_the_first_head_of_a_readmitted_region_has_no_finding`, `contradicting_heads_that_an_incident_has_given_up_are_no_finding` and `bank_names_an_incident_and_detects_the_next_loss`.

**Cost.** The start state is decoded and hashed twice.
