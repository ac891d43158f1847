# Bug 48: a pacs.028 said `AG09` about a settled payment

**Found by.** An independent test of the ISO 20022 gateway.

**Symptom.** The query had `ClrSysRef` beside other ids, or named a placeholder payment of 0.1.0, or
a transfer whose sender the region's directory lacked.

**Cause.** `ClrSysRef` was used only as a last resort, the placeholder's id was skipped, and only
the directory's banks were searched.

**Fix.** `ClrSysRef` selects the record, and the rest is compared. The placeholder's record, and a
payment that has the quoted `TxId` or `EndToEndId` under another transfer id, give `NARR` with their
`ClrSysRef`. A received transfer of any bank that is not a founding one has a secondary key of its
receiver. `GET /v1/transfers/{id}` refuses an unknown bank only after it has found nothing.

**Tests.** `iso20022::queries::query_must_agree_with_the_payment` and
`transfer_is_found_although_the_directory_lacks_its_sender` fail on 0.2.0.
`status::a_query_does_not_deny_a_placeholder_payment_of_release_0_1` covers the upgrade.
