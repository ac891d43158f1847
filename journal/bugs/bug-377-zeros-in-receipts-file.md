# Bug 377: zeros in a receipts file hid every later receipt

**Found by** a model tester, who replaced the end of the last line with zeros, as a power cut can. The next import appended after that line, and `audit verify-receipt` stopped at it.

**Cause.** The import removed a last line only if its JSON ended early, and a zero is a syntax error. The Python SDK removed that line, but kept zeros after a whole reply, or before a surviving line end.

**Fix.** Both cut the last line at its first zero, and then remove or terminate it. For files that already have such a line, the verifier names it, checks the others, and exits with 1.

**Tests.** `only_a_truncated_last_line_is_removed`, `zeros_in_the_receipts_hide_no_later_receipt`, and the SDK's `test_receipt_file_drops_the_zeros_of_a_power_cut`.

**Cost.** Each append reads the previous line.
