# Saved receipts were destroyed

**Found by.** An independent test of the clients.

**Symptom.** One path for `--results` and `--receipts` truncated the receipts. The SDK deleted a
complete last reply that had no newline.

**Cause.** Only the input was compared with the outputs, and by path. The SDK took any unterminated
line for a torn one.

**Fix.** The input, the results (also as redirected standard output) and the receipts are compared
by inode before anything is truncated. The SDK removes a last line only if it is an incomplete
reply.

**Tests.** `imports::results_replace_neither_the_receipts_nor_the_input`, and
`test_receipt_file_keeps_a_whole_reply_without_a_newline`.
