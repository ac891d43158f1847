# Bug 310: flagged resends were paid again

**Found by** a model tester, on real processes.

**How it showed.** The flag was the `Dup` of Swift's older header; or release 0.3 had paid the original, and the copy dropped or added `EndToEndId`, or changed the amount.

**Cause.** The envelope reader had a short list of names. A record without the digest of `MsgId` had no key for those copies.

**Fix.** The reader knows `Dup`, `PDE`, `PDM`, `SnFPDMHistory` and any name with `PssblDplct` or `PossibleDuplicate`. An old record gets a key of its `EndToEndId` and one of its amount, under which its own digest decides whether the content is equal. No schema of Swift's envelopes was available, so those names are not checked against one.

**Test.** `every_form_of_the_duplicate_flag_withholds_a_resend`, `an_old_record_is_not_paid_again_by_a_flagged_resend_that_changes_its_end_to_end_id_or_amount`.

**Cost.** A ledger that was created before protocol version 4 builds its id index again at the first start. A flagged payment with the `EndToEndId` of an old record is withheld whatever its amount is.
