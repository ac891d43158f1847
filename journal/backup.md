# Backup and restore

## What to copy

| Option | Verdict |
|---|---|
| The data directory | The log's tail and the index change during the copy, the files are one replica's, and nothing in them is signed |
| The auditor's export | It has events, not log entries. Terms, ignored commands and consensus entries are missing, so a replica could not continue from it |
| The log's entries, up to a certified head | Chosen. Increments are suffixes, the server decodes nothing, and execution checks all of it against one majority signature |

A restore then executes the whole log twice, once to verify it and once at the start. Restore time
grows with the history. Including a snapshot would bound it, but no signature covers a snapshot's accounts.

## When to compare with the other regions

The first design started the restored region with writes gated until each peer had answered. That is too
late: the region seals and certifies heads even without client writes, the first head to reach a peer
raises the rollback alarm, and an operator who then finds a better disk has lost the chance to use it.
It also puts a check on the write path.

The comparison is therefore made while the region is stopped, and a directory that may vote is written
only after it. Its result is a file in the backup, so that the hosts need no operator's key, and all get
the same verdict.

Heads are recorded about once a second, so an online backup of a connected region is always behind. A
check that always fails would only train operators to override it. `create --from-disk` exists for that
reason: one surviving disk completes the backup.

The check alone was not enough. In an outage, or with one region, a backup of any age passes it, and
`restore --whole-region --move-aside` then replaced disks that held the only copy of acknowledged
transfers, with no consent to that loss. The restore now compares the host's own log with the backup. The
check cannot, because it runs on a client that sees no disk.

A restored region skips 2^24 terms. Otherwise its new entries could have the height and term of lost
ones, and both Raft and an incremental backup would take them to be the same.

## Effect on local latency

One region of seven replicas served 3,000 transfers/s in phases of 6 s. In every second phase, full
backups of about 5 MB ran back to back, at about 11 MB/s. This was a debug build on a busy machine (load
average 50 on 32 cores), with the log in the page cache, so it shows only that no large effect exists.

| Local p99 in ms | First | Second | Third |
|---|---|---|---|
| Without a backup | 106.5 | 17.5 | 13.1 |
| With backups | 22.3 | 11.3 | 12.9 |
