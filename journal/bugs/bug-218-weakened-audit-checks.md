# Bug 218: two checks accepted more than they had before

**Found by** a review of the changed tests.

**How it showed.** The promise checker accepted any refund on a stopped channel, also of a hold that the checkpoint
decided or that the source's head does not count. It accepted the reason `channel_stopped` on an open channel.
`expect_findings` of the watcher's tests compared only one field of the state file and the accused regions' pins, and no
pin if any replica had an alarm.

**Cause.** Each was loosened for a new behaviour, instead of being given its rule: skipped holds, and the pins that
advance next to a finding (bug 206).

**Fix.** The checker requires a `channel_stopped` refund to be of an undecided hold on a stopped channel. A refund beyond
`resolved_count` also needs a head that shows a skipped hold and counts the amount, and for any other reason the matching
refusal. The watcher's tests require the whole file to stay as it is, apart from the pins of the regions that passed. Those
must be on the served chain and reach its end, and a second round must give the same finding.

**Test.** `test_refund_of_a_stopped_channel_needs_evidence`. The earlier checker accepted 7 of its 8 invalid proofs.

**Cost.** None.
