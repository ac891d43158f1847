# The Python SDK never learned the outcome of some paid messages

**Found by.** An independent test of payments and imports.

**Symptom.** The ledger paid a message with `--` in a comment, an undeclared prefix of an attribute, a
declaration inside an envelope, or one of a few characters of EUC-JP or Big5 in its `EndToEndId`.
`submit_iso20022` raised `OutcomeUnknownError`, and so did every resend.

**Cause.** The SDK compares the report with the message, which it parsed with expat and decoded with
Python's tables. The ledger's parser is more lenient, and its tables are WHATWG's.

**Fix.** The SDK reads its own message with a tokenizer that refuses no markup. It also corrects the 41 byte
sequences in which Python 3.11 differs from the ledger. They were found by comparing every sequence of one
or two bytes, those of three in EUC-JP, and those of four in GB18030's basic plane.

A stricter ledger was rejected: a message that a release has paid must get its status on a resend.

**Tests.** `test_message_that_expat_reads_differently_is_verified` and
`test_characters_that_python_maps_differently_are_verified`.

**Cost.** A large message is parsed in Python, which is slower than expat. A message that Python cannot
decode at all still raises `ValueError` before it is sent.
