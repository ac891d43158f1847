# Bug 142: a resend in version 08 was `AM05`

**Found by.** An independent test of the ISO 20022 fixes.

**Symptom.** A paid pacs.008.001.02 with `PrvsInstgAgt` or `AdrTp` was rejected when it was resent
as version 08.

**Cause.** Only three renamings of version 03 were known.

**Fix.** `spelling.rs` converts renamed, wrapped and grouped elements to the form of each of five
versions, and each distinct form is compared with the digest. Only the schema of version 08 was at
hand, so the earlier forms and the version of each change were not checked against their schemas.

**Test.** `resends::a_resend_may_have_the_elements_of_any_schema_version` failed without the fix.

**Cost.** Each element is encoded six times instead of three.
