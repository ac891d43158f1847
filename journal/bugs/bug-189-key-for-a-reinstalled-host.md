# Bug 189: a replica that had lost its disk and its key could not get a new key

**Found by** an independent test of the operator's procedures.

**How it showed.** `rotate-key` timed out with 503, unless the trust root listed the operator's credential.

**Cause.** A sibling of [bug 28](bug-028-enrollment-with-issued-operator.md). The replica looked for the
credential in its chain, which its peers send only after the rotation.

**Fix.** A replica that knows no leader also gives its enrollment to any operator's certificate that it does
not know as revoked. The reply is a public key, and takes effect only through a recorded operator's command.

**Test.** `deployment_guide::procedures::replica_that_lost_its_disk_and_its_key_gets_a_new_key`.

**Cost.** An unrecorded operator can make such a replica store one unused key.
