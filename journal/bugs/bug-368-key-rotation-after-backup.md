# Bug 368: a region could not return after a key rotation that its backup lacked

**Found by** a model tester, on real processes of 0.4.0.

**How it showed.** The request refused the backup, and `region recover` refused the hosts, which had erased the keys that the backup lists.

**Cause.** A chain recorded only an own member set that one of its blocks had derived. The lost enrollments are in no set, so no rebuild could derive it again.

**Fix.** From version 5, a rebuild records the region's endorsed sets without deriving them: those that a peer has, and with `--listing` those
of a host. They follow `Begin`, so that receipts with the new keys verify, and the padding extends beyond their heights. Accepting the hosts'
sets in a plain recovery was rejected: its blocks would reuse heights below the set's, which the erased keys must sign.

**Test.** `rebuild_repeats_the_key_rotations_that_a_peer_or_a_host_has_recorded`, and `lost_member_set_is_recorded_from_version_5_and_refused_before`,
which took over the refusal from `plan_refuses_each_missing_or_outdated_input`.

**Cost.** A rule of version 5. A backup of version 4 is still refused, before the approval: a replica of 0.4 would ignore the command.
