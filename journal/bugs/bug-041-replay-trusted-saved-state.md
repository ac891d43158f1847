# `audit replay` trusted the saved state in an export

**Found by** an independent test of the verifiers.

**Symptom.** An export with the work directory of an unfinished replay was "verified" after its blocks were
edited or zeroed.

**Cause.** The state said which blocks were verified. It was bound only to the manifest, and anyone could
write one.

**Fix.** The state file has a SipHash-2-4 code of 128 bits, under a key in the user's state directory. It
contains such codes of the spill files and of the replayed blocks. Any mismatch starts the region again in a
new directory, so links that came with the export are not followed. A plain hash would not do, because the
supplier can compute it. Bytes after the manifest's `byte_count` are now an error too.

**Tests.** `saved_state_does_not_verify_changed_blocks`,
`replay_starts_again_unless_the_state_is_its_own_and_intact` and
`bytes_after_the_end_of_an_export_are_an_error` failed before.

**Cost.** Each save reads the blocks and spill files since the last one, and a resumption reads all before it.
That was not measured. An interrupted replay of 0.2.0 starts again.

**Limit.** An exporter can still [hide a rollback](../audit.md#a-rollback-in-another-partys-export), which only a live check finds.
