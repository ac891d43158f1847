# m-http

## For the manual and the changelog
- **pacs.004** (table in `iso20022/src/payment_return.rs`): needs `RtrId` (else `RJCT FF01`, unrecorded). Its original is named as in a pacs.028: `OrgnlUETR`, `OrgnlTxId` or `OrgnlClrSysRef`; not by `MsgId` and `EndToEndId`. An unknown original is `PDNG AG09` and an ambiguous or contradicted one `PDNG NARR`, never `RJCT`: nothing is on its way, so the bank corrects or resends the return. A copy (`COPY`, `CODU`) never pays and does not use up the `RtrId`. A return with a new `RtrId` and the amount of a recorded return of that original is `PDNG DUPL` if either is flagged, in either order, unless both are in the message; send it as JSON if it is distinct. A return debits the credited account whatever the bank's debit scope is.
- **pacs.028:** only `ClrSysRef` names a return. With `OrgnlMsgNmId` pacs.004 and no `ClrSysRef` it is `PDNG NARR`.
- **camt.056** names payments as a pacs.028 does. `OrgnlClrSysRef` outranks the other ids: an unknown one is `NOOR`.
- **camt.053:** without `date` and `time_zone` it is 0.3's form (`DtTm`), so nothing breaks. With either: `Dt` in that zone, `TxDtTm`, `TxsSummry` (up to 100,000 items), `ElctrncSeqNb`/`LglSeqNb` for a whole day, `TxId` always, distinct `AcctSvcrRef` in a bulk issuance, and counterparties' BICs. The BICs are those of today's directory, so only they can differ between two pulls of a closed day. Importers (AqBanking, ofxstatement) need this form.
- **pacs.002** has `FctvIntrBkSttlmDt` from protocol version 4. `audit verify-receipt` checks it against the block's time, lists it as unverified for a hold, and also checks a camt.029 and the report of a pacs.004. 0.3's `verify-receipt` refuses such reports: upgrade the CLI before version 4.
- No attempts: `AM04` is final, and the payment needs a new UETR.
- The treasury still may not read statements (3cea187 allowed it; main's access rule and test win).
- A listing's cursor gets 404 after a restore that lost its block; read from the start.
- Issuances, redemptions and status changes name their credential from protocol version 4 only (a fifth gate without the `V2` token, `http/src/service.rs`).
- The Rust client hedges at once when its replica is silent and another leads; the silent attempt stays pending.
- No connection scheduler ("light runtime").

## Conflicts
- 10: `Transfer::get_payment()` is `None` for a return. Tests: `iso20022/tests/messages/returns.rs`. `ReturnContent` gained `is_flagged` (version 4 format).
- 16: `http/tests/api`: `refusal_by_the_new_leader_waits_for_the_attempt_at_the_silent_one` (26, 36), `unread_replies_to_batches_and_reads_count_by_their_size` (30, extended), `listings.rs` (106), `versions.rs`. Flows, the audit trail and channel evidence are large reads, so their replies count by size. No new route gives a bank a head or a sum of other banks: flows are filtered to its rows, supply proofs are refused to banks, states and evidence are the auditor's and operator's (`roles.rs`).

## Tests changed
- Main: `a_debit_scope_needs_version_4` moved from iso20022 to `state/tests/ledger/administration.rs` with the same assertions (`Administration::apply` is private now).
- 3cea187, deleted with their feature: `cluster/iso20022/attempts.rs`, `http/tests/api/{lookups,runtimes}.rs`, `a_settled_attempt_answers_for_earlier_ones_that_were_lost`.
- 3cea187, changed: `pacs_004_shares_the_bound_with_json` (no `RtrId` is `FF01`; a flagged copy is `PDNG DUPL`; an unknown original is `PDNG`, also in the SDK test and `check_samples.py`), `cluster/{cancellations,reconciliation,listings}.rs` (main's `--allow-provisional`, `--stopped-replica`, a period under traffic, the auditor reads the statement), the console's `checkPhoneLayout` (the links scroll, as main's tests require), `a_contradicting_detail_selects_no_payment` (an unknown `OrgnlClrSysRef` is not found, and nothing is cancelled), the treasury's row in `roles.rs` (main's).
- 3cea187's SDK test `test_only_a_return_of_an_unknown_payment_is_rejected_without_a_receipt` is replaced by `test_return_of_an_unknown_payment_is_pending_and_cannot_be_rejected_without_a_receipt`.

## Left to do
1. The camt.053 without a time zone gives the items of one bulk issuance to one account the same `AcctSvcrRef`, as in 0.3. Changing it changes closed statements.
2. `POST /v1/admin/commands` now refuses a default settlement account that is missing, closed or in another currency (`skip_account_check` overrides). 0.3's API accepted it: the changelog needs that step.
3. `SavedReport`'s checks of a camt.029 have only a positive test (`cluster/iso20022/cancellation.rs`). Add forged ones. No camt.029 schema was available, so that message is not validated against its XSD.
4. The new routes, pacs.004 and camt.056 were not tested beside a 0.3 replica.
