# A restore revived the credentials that `record-initial` had ended

**Found by** a reading of the restore's code in an independent test.

**Symptom.** In a ledger of release 0.1, a region was restored from a backup older than
`admin credential record-initial`. It again accepted every certificate that claims to be initial.

**Cause.** The restore's block repeated the other regions' revocations and issuances. That command ends
a credential by leaving it out, without a revocation.

**Fix.** If another region enforces its listing and the backup does not, the block repeats the command,
after an activation of protocol version 2 if the backup lacks that. It records the initial credentials
that all enforcing regions list.

**Test.** `credentials::listing::restore_repeats_a_lost_record_of_the_initial_credentials`.

**Cost.** Release 0.2.0 cannot read such a clearance.
