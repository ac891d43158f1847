# `reconcile` and `audit watch` were silent about replicas that they did not ask

**Found by** an independent test of the auditor's commands.

**Symptom.** With a cluster file that lacked a quarantined replica, `reconcile --require-final` printed "All
equations hold."

**Cause.** Both commands took the URLs of the file for the members of the region.

**Fix.** `reconcile` names the replicas, calls its result provisional, and fails with `--require-final`.
`watch` names them in each round, as it does those that are down, and counts a replica with two URLs once.

**Tests.** `a_partial_cluster_file_gives_no_claim_about_the_rest` and `replica_that_no_url_leads_to_is_named`
failed before.

**Cost.** `--require-final` needs a URL of every replica, as `status --check` does.
