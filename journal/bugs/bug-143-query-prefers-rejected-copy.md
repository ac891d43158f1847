# Bug 143: a query about a paid payment was `RJCT`

**Found by.** An independent test of the ISO 20022 fixes.

**Symptom.** After a copy without the UETR was rejected, a pacs.028 for the original by its other
ids was `RJCT` `AM05`.

**Cause.** The copy has the transfer id that the query derives.

**Fix.** A rejected record answers only if no paid one agrees with the query, and the search for
those was complete. An incomplete search gives no `AG09` either. `query_must_agree_with_the_payment`
expected the wrong answer, and was corrected.

**Test.** `queries::a_rejected_copy_does_not_answer_for_its_original` failed without the fix.
