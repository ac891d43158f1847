# An empty mount point counted as the archive

**Found by** a model tester.

**Symptom.** While the only destination was unmounted, the replicas uploaded into its mount point and removed
their segments. After the remount, no replica had 21 of 35 sampled transfers.

**Cause.** Nothing identified a store, and only the objects under the next segment were verified.

**Fix.** A store has a marker whose id each replica records. It gets uploads only with that marker, and counts
for a removal only with every earlier object ([design](../archive.md#which-store-counts)). On a ledger that
has lost blocks this way, the missing objects are reported. They are under the mount point, and can be copied
into the store.

**Test.** `archive_destinations::empty_mount_point_gets_no_object_and_allows_no_removal`,
`store_of_release_0_4_is_adopted_only_where_its_objects_are` and
`defect_that_the_audit_finds_in_an_earlier_object_stops_the_removal`. The simulator unmounts stores.

**Cost.** A few small reads for each removal, and a check of up to 4,096 indexes after a start. A destination
with a defect stops counting until it is mended.
