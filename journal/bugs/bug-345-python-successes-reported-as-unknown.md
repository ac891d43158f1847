# Bug 345: the Python SDK reported successes as unknown outcomes

**Found by** model testers of the clients and the connectors.

**How it showed.** A cancellation, an approval or a suspension with its id as text, as `Outcome.id` has it, took effect and raised
`OutcomeUnknownError`. So did a pacs.028 that quoted a JSON return by its original's id.

**Cause.** The receipt's `UUID` was compared with the caller's unconverted value. The SDK's copy of the rule for a record's UETR
lacked the case of a JSON return.

**Fix.** Every method converts its id before it builds the path or the body, and raises `ValueError` for anything but a UUID.
The rule has the missing case.

**Test.** `test_ids_may_be_text_in_any_spelling`, `test_query_about_a_json_return_may_quote_the_original_as_its_uetr`.

**Cost.** None.
