# A failed extension made a complete export unusable

**Found by** an independent test of the auditor's commands.

**Symptom.** After a failed `audit export` and a rollback, the earlier export could neither be replayed nor
completed, although it had the only copy of the lost blocks.

**Cause.** The new statements replaced the old ones in `manifest.json` before their blocks had arrived.

**Fix.** An extension keeps its progress in `extension.json`, and replaces the manifest at its end. Until then
`replay` verifies the earlier export, and says so.

**Tests.** `export_resumes_and_extends_only_the_same_chain` expected the old refusal. It now expects that only
of an unfinished first export, and failed before.
