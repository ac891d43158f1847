# Bug 412: a recovery said that intact replicas of 0.4.0 lacked their rebuild

**Found by** a model tester of the fix of [bug 314](bug-314-rebuild-of-superseded-request.md).

**How it showed.** A region had been readmitted under 0.4.0. With an upgraded client, `region recover` advised restoring the readmission's directory, which would have discarded every later write.

**Cause.** A report of 0.4.0 has no readmission, which the coordinator read as a log of epoch 0.

**Fix.** The refusal stays, and says to upgrade the replicas. A replica that claims to contain a head of a later epoch and reports no readmission can only be of 0.4.0. Where the report
fits both releases, the refusal names the upgrade first. Accepting that claim would bring bug 314 back: 0.4.0 makes it for any tree at a height that a readmission has given up.

**Test.** `report_without_a_readmission_is_refused_and_blames_the_log_only_if_the_release_is_no_cause`.
