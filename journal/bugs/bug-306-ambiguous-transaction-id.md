# Bug 306: a return or a cancellation chose one of two payments

**Found by** a model tester, on real processes.

**How it showed.** A pacs.004 by `TxId` paid another bank that had used that `TxId`, and a camt.056 cancelled the wrong payment.

**Cause.** Both used the selection of a status query, which ignores a second match with the same outcome.

**Fix.** They need the only matching record, from a search that was not truncated. A status query is `NARR` if a settled and a held payment match.

**Test.** `selection.rs` in the tests of `iso20022`.

**Cost.** Such a message needs a UETR or `OrgnlClrSysRef`.
