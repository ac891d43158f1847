# Bug 226: the camt.053 command failed against release 0.1

**Found by.** An independent test of clients during an upgrade.

**Symptom.** `account statement --format camt053` exited with 1 if the replica ran 0.1.0 and the period had an
ISO 20022 payment.

**Cause.** The command looks up the transfer of each summary with `source_region`, which that release refuses.

**Fix.** After that refusal it reads the ids from the summary itself. Release 0.1 runs only protocol version 1, in
which every summary is a payment's.

**Test.** `summary_is_a_payment_if_a_replica_of_release_0_1_refuses_the_lookup`.
