# Bug 326: a recovery's first block had commands in anyone's name

**Found by** a model tester of access rights.

**How it showed.** An operator sent the steps of `region recover` to a healthy region, with an approval and the removal of a threshold
in the names of two treasury credentials. Both settled, and the replay passed.

**Cause.** The route checked the caller's role, and then proposed the record's commands as they were. They passed none of the checks of
`/v1/admin/commands`: not the sender, the role, the ids or the preconditions. No replicated rule knew which role sends which command.

**Fix.**

- The route passes the caller's credential on, and a step that names another is refused.
- The block takes only the five actions that a recovery needs.
- From version 5 on, the state machine and the auditor reject a request whose recorded sender has another role, by whatever route it came.
- The replay names a settled command that no recovery sends, at any version, and goes on.

Two siblings on the same route:

- The sender chose the commands' ids, which no leader looked up, so a key could occur twice. The leader now derives them from the tree of
  all earlier blocks.
- One seal for the highest epoch number made every later recovery impossible. A number above 65,535 now needs `recovery-operator.pem` on
  the host. The first fix sealed a process at most 256 numbers ahead, which stranded replicas that had missed more recoveries (simulator
  seeds 44500373 and 44500721).

**Tests.** `recovery_rights.rs` of the replica, `operator_cannot_use_up_the_epoch_numbers`,
`request_in_the_name_of_another_role_is_rejected_from_version_5_on`, and
`command_that_no_recovery_sends_is_named_and_the_replay_continues`.

**Cost.** One map lookup for each command. A replay that release 0.4 interrupted starts again.

**Limit.** Commands are not signed, so the auditor cannot tell a forged revocation in another operator's name in a block of release 0.4,
or a command that whoever controls a majority of the hosts writes into the log.
