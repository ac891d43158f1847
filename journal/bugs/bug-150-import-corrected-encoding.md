# A file was paid again after its `--encoding` was corrected

**Found by.** An independent test of the fixes of the clients.

**Symptom.** A Big5 or Shift JIS file that was first read as windows-1252, and a UTF-8 file that was
first read as GBK, were each paid twice.

**Cause.** The comparison guessed which characters a wrong decoder produces.

**Fix.** Two references also match if any two encodings give them the same bytes. Four decoders accept
bytes that their encoders never write, so their readings are compared too.

**Tests.** `file_that_was_read_in_another_encoding_is_not_paid_again`, and
`every_misreading_shares_a_form_with_its_original` for every pair of encodings.

**Cost.** The search encodes each reference that is not ASCII in every encoding, and indexes the
distinct forms of the file's.
