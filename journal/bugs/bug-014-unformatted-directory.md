# A replica took over an unformatted directory

**Found by.** An independent test of disk faults.

**How it showed.** A replica started in a directory that held only `snapshot-2027-01-08.tar`, and
removed that file.

**Cause.** Any directory that was not empty passed as one that had lost its identity, and files were
recognised by a prefix.

**Fix.** A directory needs an intact identity or a log segment. Snapshots, segments, index runs and
derived files are recognised by their exact names, so other files in a formatted directory are
neither damage nor removed.

**Tests.** `unformatted_directory_with_other_files_is_refused_and_unchanged` and
`other_files_in_a_data_directory_are_neither_damage_nor_removed`.
