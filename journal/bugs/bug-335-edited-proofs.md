# Bug 335: an edited proof printed lines of its own, or omitted its cancellation

**Found by** a model tester. A member name with line ends made `verify-proof` print `verified ...` over its error. A proof without its `cancellation` step verified as `held, or already cancelled or expired`.

**Cause.** Errors kept their line ends, although they quote documents and replies. And a head has only a count of its unresolved cancellations.

**Fix.** Each error of `zledger audit`, each `not checked` cause and each row of a proof is escaped to one line. No command prints a carriage return in an error. The source's proof of a hold needs its cancellation if the head counts every unresolved hold as cancelled.

**Still open:** beside a hold that is not cancelled, the step can be removed, and the output has only `may_be_cancelled`. An unsent batch is in no tree of the head, and its mask can still change. A fix needs the head to commit to the set of cancelled numbers, and each proof of `held` to carry a proof of absence, as of the checkpoint and not of the present state. The destination cannot serve that. Refusing every proof with the flag was rejected: it fails honest proofs in an outage, when they are needed.

**Test.** `text_of_an_invalid_document_starts_no_line_of_output` and `omitted_cancellation_is_detected_if_every_open_hold_is_cancelled`. `omitted_cancellation_is_detected_beside_an_open_hold` is expected to fail.

**Cost.** None.
