# Bug 100: `iso20022 submit` ignored `--bank`

**Found by.** A review of the changes made after release 0.2.0.

**Symptom.** With `--bank 1` and the credential of bank 2, also from `ZLEDGER_CREDENTIAL`, the
message was sent as bank 2.

**Cause.** `--bank` only chose the default credential and the region.

**Fix.** The command sends nothing unless the certificate is that bank's. The other commands that
choose a credential this way only read.

**Test.** `iso20022::semantics::message_is_not_sent_with_the_credential_of_another_bank`.
