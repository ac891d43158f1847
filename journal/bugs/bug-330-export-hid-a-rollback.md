# Bug 330: an edited export hid a rollback, with status 0

**Found by** a model tester. Without `start-statements.json`, and with each `start_height` set to 0, the export of a rolled-back region passed.

**Cause.** A recorded head above its region's export is normal if it was recorded while the export ran. Only the unsigned `start_height` said so.

**Fix.** Such a head passes only if the nonce of every region's statement covers the start statements. Otherwise the replay exits with 1 and writes no CSV. An exporter can still use old start statements, so there is a second check that rests on signatures alone: a head above the export whose time precedes that of the last exported block is a rollback.

Failing on every such head was rejected. Regions record each other's heads all the time, so under load no export is without one.

**Test.** `heads_above_the_export_of_their_region_are_reported_as_not_verified`, which required status 0 and now requires the refusal, and `head_above_the_export_with_an_earlier_time_is_a_rollback_without_start_statements`.

**Cost.** An export that lacks its start statements, and has such a head, must be extended once.
