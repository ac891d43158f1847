# Bug 366: replacing replicas one at a time in an outage removed the last mirror

**Found by** a model tester. After the third `replace-replica`, remote reads got 503 until the links returned.

**Cause.** The command waited for the new replica's height, but not for its readiness, which includes its copy of the mirror.

**Fix.** `add-replica` and `replace-replica` wait until the new voter is ready. After 60 s they fail, and a repetition continues.

**Test.** `replica_that_is_added_in_an_outage_has_copied_the_remote_accounts`.

**Cost.** The commands take a few seconds longer in an outage.

**Open.** A mirror's changes start no detour around a narrow link:
`routed_payloads_above_the_rate_of_a_narrow_link_start_a_detour` is expected to fail.
