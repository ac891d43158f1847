# Verifiers accepted edited input

**Found by** an independent test of the verifiers.

**Symptom.** Status 0 for a pacs.002 with another UETR, amount, account or reason code; a reply with an added
`results`; replies after 64 MiB of white space; a proof with added members.

**Cause.** Each verifier checked a projection of its input, and took the size limit of one document for the
end of the file.

**Fix.** `parse_document` refuses any JSON member that the parsed value lacks, for replies, proofs and
evidence. A reply is one result or a batch, and a failed item has only `id` and `error`. An alarm's `kind` is
compared with its evidence. Input beyond the limit is an error. `SavedReport` allows only the elements that a
replica writes, and compares them with the signed transfer.

**Tests.** `each_edit_of_a_saved_report_fails`, `verify_receipt_ignores_no_part_of_its_input`,
`evidence_file_with_an_added_member_is_invalid`, and the new cases of
`verify_proof_prints_the_transfer_or_the_cause` and `alarm_convicts_the_accused_only_with_valid_evidence`
failed before.

**Cost.** Replies to which a bank has added members of its own no longer verify. Each reply is parsed twice.

**Limit.** Genuine replies contain values that the chain does not have: results without a record, message ids,
explanations, a renewed `InstrId`, and an id that a resend or query adds beside the UETR. An edit of those
cannot be told from a genuine reply, so the command names them as not verified.
