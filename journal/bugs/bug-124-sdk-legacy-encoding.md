# Bug 124: the SDK reported a settled message in a legacy encoding as unknown

**Found by** an independent test of the Python SDK.

**How it showed.** A pacs.008 declared as Shift_JIS, GB2312 or ISO-8859-1, with a character of the
Windows code page, settled. The call and each resend raised `OutcomeUnknownError`.

**Cause.** The ledger decodes by WHATWG labels. The SDK decoded by Python's stricter codecs, and only
after sending.

**Fix.** One function decodes as the ledger does. It runs before the message is sent, so a message that
only the ledger could read is refused with `ValueError`. The bytes are sent unchanged, so that old resends
keep their digests.

**Tests.** `test_message_is_decoded_as_the_ledger_decodes_it` and
`test_message_that_only_the_ledger_can_decode_is_not_sent`. No cost.
