# A restore revoked a credential and omitted its successor

**Found by** an independent test of the operator's procedures.

**Symptom.** After a rotation whose `--holder` differed between two regions, the restored region refused
both the old and the new credential.

**Cause.** A successor was recorded only if its whole record was equal in all other regions, while one
region's revocation sufficed.

**Fix.** Only the id and the role must agree. A rotation that has reached only some regions locked its
holder out in the same way. So a role that would lose its last credential gets those that it has in the
revoking regions. Recording every credential of any region was rejected, since one may be meant for that
region alone.

**Test.** `backup::restored_region_records_the_successor_of_each_credential_that_it_revokes`.
