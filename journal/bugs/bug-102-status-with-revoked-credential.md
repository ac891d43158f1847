# `status` reported a lost quorum to a revoked credential

**Found by** the [unreleased work](../unreleased-work.md), which did not fix it.

**Symptom.** With a revoked credential, `status` said that no replica answers and that all are down, under
`ZledgerQuorumLost`, although the region was healthy.

**Cause.** The monitor counted every error as a replica that is down, a 403 too.

**Fix.** A replica that refuses the credential counts as not polled. The quorum is unknown, and the refusal is
listed under "not checked". The command still fails.

**Tests.** `credentials::status_with_a_revoked_credential_names_that_and_no_failure_of_the_region` failed
before.
