# A JSON transfer answered a query with another payment's ids

**Found by** an independent test of the fixes to status queries.

**Symptom.** A pacs.028 with the `ClrSysRef` of a JSON transfer, and the ids of a rejected payment, got
`ACSC`. `verify-receipt` refused that report, and also one that quoted the transfer's own `reference`.

**Cause.** The query compared no further id for a transfer without payment details, while the verifier
took each one for a mismatch.

**Fix.** In both, `reference` stands for `EndToEndId`. A query with any other real id is `PDNG` `NARR`.

**Test.** `json_transfer_answers_only_a_query_whose_report_verifies` failed before.

**Cost.** A query about a JSON transfer must omit ids that the ledger never received.
