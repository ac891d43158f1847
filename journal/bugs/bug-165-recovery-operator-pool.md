# Inactive credentials locked out a recovery operator

**Found by.** An independent test of the fixes of the clients.

**Symptom.** Once revoked or unrecorded credentials held all connections of their pool, the recovery
operator's connection was closed.

**Cause.** That operator is unrecorded until it has connected, so it drew on the same pool.

**Fix.** The certificate that the host names as its recovery operator draws on the operators' share,
unless it is revoked.

**Tests.** `recovery_operator_connects_although_inactive_credentials_fill_their_pool`.
