# A revoked credential locked out its replacement

**Found by** an independent test of the API's guards. A review suspected the same of unrecorded certificates,
and the new test confirmed that.

**Symptom.** The holder of a revoked key started requests and sent no bodies. The new credential of the same
role, the operator's too, then got 429 on every replica.

**Cause.** Shares belong to a role. The guard took the role's permit and waited up to 30 s for the body before
it checked the credential. Inactive credentials also had one common share of the connections, so a revoked one
could keep a recovery operator from connecting.

**Fix.** The credential is checked first, and again after the body. A revoked or unrecorded credential never
gets a role's permit. Its connections, open requests and replies come from separate pools of a sixteenth of
the size, with a share for each credential. A connection moves to its role's pool once a lagging replica
learns of the credential.

Shares for each credential in the roles' pools were rejected: the holder of the authority's key can make any
number of credentials, and each would take half of what is left.

**Tests.** `unfinished_requests_of_a_revoked_credential_leave_its_role_free` and its twin for an unrecorded
one, in `crates/http/tests/api/isolation.rs`. Both failed before.
