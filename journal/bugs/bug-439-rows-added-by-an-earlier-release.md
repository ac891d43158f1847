# Bug 439: rows that an earlier release added to a label were paid again

**Found by** a model tester, on real processes.

**How it showed.** This release imported a file, and 0.3 added a row to its label. Under a new label, this release paid the extended file again.

**Cause.** The fix of [bug 311](bug-311-earlier-release-imports-after-start-marker.md) counted a whole label as marked once it had one content marker. Only one file of it has that marker.

**Fix.** A file is marked if a content marker follows its marker, before the label's next file. A row is skipped only if it lies between such a content marker and that next file. A file's marker of 0.2 does not name its label, so it ends that range for every label.

**Test.** `rows_that_an_earlier_release_added_to_a_label_are_not_paid_again`.

**Cost.** On a ledger from before 0.4.0, a file's marker without a content marker makes later files search their payers' whole history. An extension that adds no row in one of its regions leaves such a marker there.

**Open.** Release 0.1 sends no marker, so a row that it adds to a marked label seems to be of the marked file. `rows_that_release_0_1_0_added_to_a_label_are_not_paid_again` is expected to fail.
