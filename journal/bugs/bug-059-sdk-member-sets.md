# The SDK saved no member set after a key rotation

**Found by.** An independent test of the clients.

**Symptom.** A client learned one region's new keys from another region. Its saved receipts then
failed offline.

**Cause.** A reply was saved only if the answering region's own number had changed, although it has
every region's sets.

**Fix.** A reply is saved whenever it has a set that its file lacks, under the receipt file's lock.

**Tests.** `test_keys_that_another_region_reports_are_saved`.
