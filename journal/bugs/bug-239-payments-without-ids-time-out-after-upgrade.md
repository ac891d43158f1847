# Bug 239: concurrent payments without ids timed out after an upgrade

**Found by.** An independent test of payments after an upgrade.

| Symptom | Cause | Fix |
|---|---|---|
| After 4 million earlier payments with `NOTPROVIDED`, none of 32 senders got an answer | Each payment collected and sorted all index entries of that key | The index stops after 513 entries, which already require a scan |
| Before version 3, a quarter of 96 concurrent messages with 6 recurring `EndToEndId` timed out | Each recorded message failed the precondition of all others, which all started again | On each replica, a bank's retry of such a message runs alone |

Guarding every id of each `EndToEndId` avoids the conflict, but takes 8,192 keys for each, so it is done
for up to 4 scans. Omitting that from version 3 was wrong: the precondition then read the common key's entries.

**Tests.** `lookup_with_a_limit_reports_that_many_values_of_each_key` and
`concurrent_messages_with_recurring_end_to_end_ids_settle_before_version_3`.

**Cost.** Before version 3, a bank's messages with such payments wait for each other's retries.
