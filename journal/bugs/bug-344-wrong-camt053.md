# Bug 344: a camt.053 was invalid, premature, or changed a text

**Found by** a model tester, on real processes.

**How it showed.** A `return_id` of 64 characters broke the schema, a future day had an opening balance that later changed, and `Ustrd` lost its surrounding spaces.

**Cause.** The explanation of a return was one element. A future period was served as an empty interim one. The reader trimmed every text.

**Fix.** The explanation is split like that of a pacs.002. A period that has not begun is refused. Details and statements copy the untrimmed text, while ids and digests still use the trimmed one. A customer's account id is measured in characters, so it is no longer split at a colon.

**Test.** `properties.rs` in the tests of `iso20022`, and `statement_of_a_future_period_is_not_created_in_the_future`.

**Cost.** Old payments have trimmed details, so their closed statements keep their bytes. A closed statement changes only where it was invalid for a long `return_id`, or had split a customer's account id.
