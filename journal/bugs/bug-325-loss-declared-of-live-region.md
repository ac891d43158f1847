# Bug 325: a running region was declared lost

**Found by** a model tester of the operator's tools.

**How it showed.** A region that reached its peer over a detour refused `declare_loss` until its leader failed. The new leader accepted it within a second, and the channels of two running regions stopped.

**Cause.** The check took the lack of a measured round trip for silence. A new leader has none, and neither has a link that works in one direction.

**Fix.** The leader orders a declaration or an approval only on its own gateway's evidence: it has listened for three silence timeouts, has had no session,
message or new head of that region for one, and no other region reports a route to it.

**Tests.** `members::new_leader_declares_a_loss_only_after_its_own_silence_timeouts`, and `losses::region_is_silent_only_if_an_established_leader_has_no_path_to_it`.

**Cost.** Both commands get 503 for 9 s after a change of leader.

**Limit.** A region that no other region hears cannot be told from a lost one. The command line also probes its API.
