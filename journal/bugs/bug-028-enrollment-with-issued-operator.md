# No replica could be added to a ledger that the guide had created

**Found by** an independent test of the operator's procedures.

**Symptom.** `add-replica` and `replace-replica` timed out with 503 unless the trust root listed the
operator's credential. Every test used a local cluster, whose trust root does.

**Cause.** The new replica looked for the credential in its chain before it answered the enrollment, and
it gets a chain only after its addition.

**Fix.** A replica whose index no known member set has used answers that one route for any operator's
certificate of the authority. The reply is its public key and addresses, and changes nothing until a
recorded operator sends it to the region.

**Test.** `deployment_guide::procedures::host_is_replaced_and_its_region_restored`, on a ledger that the
guide's own commands create.
