# A replay that was killed during its clean-up blocked all later ones

**Found by** an independent test of the auditor's commands.

**Symptom.** Every later replay failed with "the file has 0 bytes".

**Cause.** The spill files were removed before the state that refers to them, and a state with missing files
was an error.

**Fix.** A state that is not [intact](bug-041-replay-trusted-saved-state.md) is discarded.

**Tests.** `replay_starts_again_unless_the_state_is_its_own_and_intact` failed before.
