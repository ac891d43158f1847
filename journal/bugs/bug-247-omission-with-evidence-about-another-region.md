# Bug 247: `replay` accepted the omission of one region on evidence about another

**Found by** an independent test of the auditor.

**How it showed.** sg had a permanent finding. With sg's entry of `omissions` copied to fra, fra was not replayed, and the
findings were those of sg alone. The text report also left out an unfinished extension whenever there was a finding.

**Cause.** `Omission::verify` did not compare the evidence's region with the omitted one, and the finding was then merged
as a duplicate. The text report ended before its line about the extension.

**Fix.** Such an omission is a finding of its own, which accuses nobody, like one without evidence. The text report always
names an unfinished extension.

**Test.** `omission_in_an_edited_manifest_fails_the_replay_and_accuses_no_region`, which had expected the wrong result, and
`finding_during_an_extension_keeps_the_earlier_copy_and_the_later_statement` in `crates/cli/tests/audit`.
