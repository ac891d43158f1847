# Limits were checked against stale state

**Found by** independent tests of the core, of the channels and of clients' records. A review suspected the
refusal for a full outbox.

**Symptom.** Concurrent batches filled an outbox beyond `max_buffered_count`, so other banks got 429. A
lagging follower opened 1,000 accounts after `max_accounts` was confirmed as 5. A follower with a low disk
gave 429 to resends of acknowledged transfers.

**Cause.** The replica that receives a write checks it against the blocks that it has executed. Nothing
covered the holds or the commands that the leader had accepted since. And a replica that has not executed a
transfer takes its resend for a new one.

**Fix.** There is one rule for an admission, and one for a refusal.

- The leader counts the holds that it has queued or proposed, as it did for openings. If they could change the
  check's result, it has the replica repeat the check. A command that changes a limit likewise outdates every
  check below its height.
- A refusal is returned only if a lookup after a ReadIndex leads to it again.

**Tests.** `concurrent_batches_never_exceed_the_share_of_the_outbox`,
`follower_that_missed_a_lower_max_accounts_opens_no_account_beyond_it` and
`lagging_follower_with_a_low_disk_answers_a_resend`, in `crates/cli/tests/cluster/limits.rs`, failed before.

`lagging_follower_whose_outbox_looks_full_answers_a_resend` fails without the second rule.

**Cost.** A refusal takes one ReadIndex, so a replica without a leader answers 503 instead. Near the outbox's
limit, a batch waits until the earlier ones are executed.
