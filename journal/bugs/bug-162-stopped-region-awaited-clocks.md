# A stopped region waited for clock samples after each restart

**Found by** a CI run of `resumed_writes_stop_after_each_possible_loss` on a loaded machine.

**Symptom.** The first write after a restart timed out after 10 s.

**Cause.** A restarted region held its writes for up to 10 s, until other regions had confirmed its
clocks. No sample crosses a stopped channel, so a region with an alarm always waited that long, and the
client's timeout of 10 s could expire first. A separate change shortened the wait of writes without a
deadline to 2 s, but not after a downtime of over a minute.

**Fix.** A leader whose channels are all stopped accepts its clocks at once.

**Test.** `backup::accepted_rollback::restarted_region_awaits_no_clock_sample_over_stopped_channels`.
