# An outage of the archive hid a restore

**Found by** a model tester.

**Symptom.** A restored region voted at once instead of abstaining, and two regions served different roots for
the same checkpoint numbers.

**Cause.** The search for the unproven election read the log from block 1, to exclude the elections at the
region's creation. The gateway replaced the archive's error with a height that a checkpoint covered.

**Fix.** The search reads no archived entry, and the gateway has no fallback. For an archived block it uses
the local header. One without any effect, directly after the start of a term, counts as the mark of such an
election.

**Test.** `archive::tests::unproven_election_is_found_while_the_archive_is_down`.

**Cost.** A region can abstain needlessly if an empty second block of a term is archived before a checkpoint
covers it.
