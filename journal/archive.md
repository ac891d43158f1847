# Archiving old blocks

## Problem

The log was the permanent block store, so every replica's disk grew for ever, seven times per region.
Old blocks are read rarely, but by almost everything: a resend, a proof, a statement, a feed, an audit,
a backup and a new replica.

## What is archived

Neither rejected option was built, so there are no figures for them.

| Option | For | Against |
|---|---|---|
| Upload each replica's segment files, and leave a stub for each | The log's own checksums and offsets stay valid | Segments end at different entries on each replica, so a region stores seven copies, and none is usable by another replica. A CRC does not stop an attacker who can write to the store |
| The same, with a catalog in the replicated log | One copy per region | The catalog is a new ordered request and a new part of the state. An upload would depend on the leader |
| **Logical objects of 128 sections** | Every replica builds the same bytes, so no coordination is needed. The state root already certifies each section's hash | An object must be encoded again, and archiving needs protocol version 4 |

The third needs no durable state beyond the start of the local log. An object's name follows from a
height through the local section list, and each page that is read is compared with the certified hash.
A store therefore need not be trusted, and is never listed.

Sections end at about 128 KiB, so an object has about 16 MiB. A section cannot split a block, so a
run of large replay blocks makes an object several times larger. It is encoded twice, once for its index and once as a stream.

## The start of the log

Raft asks for the term of any index, and a start searches for the last configuration entry. Both must
work while the archive is down. `log-start` therefore has the runs of terms before the start, and that
entry. It is the one file that cannot be derived locally, so there are two copies, and it is synced before
a segment is removed.

Reads below the start go through the same log interface as before. No reader of history
knows about the archive, except that it may get an `ArchiveError`.

## Removal

An upload's success is not evidence: the archiver reads each object back in full, right before it
removes the segments under it. It keeps no record of past verification, so a kill at any point repeats
at most that read. Two destinations must differ in their failure domain (device or bucket), because two
directories on one disk are the easiest mistake to make.

## A slow or dead store

An archive read could occupy every read thread for its timeout, and so delay the admission of new
transfers. A job therefore runs first with the archive forbidden, and is queued again in
`ReadClass::Archive` if it needs it. After one timeout a destination counts as down, and only the
archiver's probe calls it. The cluster tests stop a MinIO server with SIGSTOP to check this.

An archive error must not count as damage of the replica: damage starts a repair from peers, which have
removed the same blocks. The simulator archives in a fifth of its seeds, with outages of the store.

## What stays local

The derived files (events, trees, the id index and the activity index) still grow with history. The
event trees are needed for every proof, and the id index for every admission.

## Faults of a real store

One run by hand upgraded three replicas of 0.4.0 one at a time, with MinIO behind a proxy and the prefix `a+b=c,d/é`. The proxy then answered uploads with 507 and 403,
hung, and limited reads to 2 MB/s. Every sampled transfer was served except during the hang, in which 20 batches took 0.5 s. Another run used TLS with a private authority.
Nothing has run against Amazon S3 itself.

## Not measured

The archive's throughput, and its effect on p99 at 50 GB. The cluster tests use 180,000 transfers,
which fill one object.

The first version of those tests often waited in vain for a removal. Its batches were just under 128 KiB, so
two made a section, and the first object ended at height 322. The status showed a last state root at 320
or 321 in the failing runs, and at 346 in a passing one. The test's data was too small; nothing else changed.

## Two replicas upload at once

`kills_and_corruption_during_archiving_lose_nothing` once timed out waiting for an altered object to be reported, and then
passed 12 of 12 runs. Replicas take turns of one second, and each uploads an object that it finds missing. If an upload
takes longer, a second one runs too, and replaced the object that the test had just altered. With each upload and the
test's next step delayed by 1.5 s, 2 of 2 runs failed with that message, and none of 2 with the fix. No log of the
original failure was kept, so its cause is inferred.

The same race could replace a verified copy, after its segments were removed, with a write that nobody has read
back. A write now creates the object only if it is absent: with a hard link, or with `If-None-Match`. A mount without hard links, and a bucket that answers 501,
get a check and a plain write, which leaves the race there. The test is unchanged.

## A start read archived entries

About one simulator seed in 500 failed with "entry N is only in the archive", always after an installation. The checks of a start
were written for a complete log, and three of them read it below its first index:

| Reader | When | Now |
|---|---|---|
| The time of the snapshot's last block | The installed snapshot ends an archived object (seed 9200193 at d7d4a1c3, by its message) | Compared with the header only |
| The last items of the derived files | The snapshot has no fingerprint, like every installed one (seed 7100003) | Skipped if the log starts after height 1 |
| The cluster's creation time | It is not stored yet. This stopped the replica only during an outage of the archive | Taken from the headers |

Attaching the archive before those checks would have been shorter. But a start would then fail in an outage, and the checks would
prove nothing: an archived entry is verified against the same derived files.

The script for the second row found another fault. Each new object postponed a replica's turn to upload, so one whose delay exceeded
the time between two objects never archived or removed anything: replica 2 was still at height 1 when the others were at 3,170. A turn now
ends before the next is scheduled.

## The scrub

The scrub derives the indexes from the blocks. It first skipped all of that once any block was archived, so a forged page of the id index was never found, even for local blocks.

| Option | Objection |
|---|---|
| Read the whole archive in each pass | Four scans by seven replicas every five days: 650 MB/s for 10 TB (calculated) |
| A certified sum of the keys' hashes in each section | The index is keyed with each replica's secret, and an editor can keep a public sum |
| One complete pass among many | It delays the verification of the local files for its whole duration |
| **Each pass takes the local blocks, and a sixteenth of the archived heights** | A deliberate edit of an old key is found after up to 16 passes of one process. A restart picks a random range. Checksums are still verified in each pass |

If the archive fails, the pass drops its range and continues.

The only voter of a region still confirms its snapshot by executing from block 1, through the archive. Its own signature of a root is no evidence.

## Other conflicts

- **Unreadable `log-start`.** Two copies that the device failed to read were removed like corrupt ones. After such a transient fault on every replica, none knew where its log began, and the region did not recover. A start now fails until a read succeeds.
- **Retained logs.** A generation shares its earlier segments with the log, and archiving removed them. It now waits while a generation exists, and an installation then keeps the log's start.
- A new leader looks for a restore in all blocks that no checkpoint covers. It once assumed one at the last archived block if the archive failed, which was [bug 302](bugs/bug-302-restore-hidden-by-archive-outage.md).

## The creation time of a rebuilding replica

Seed 12008723 at 5c44d971 stopped a replica with an archive timeout. Its `creation-time` file and its derived files were both damaged, so the consensus
actor read block 1 from the archive, on its own thread. It now uses the log loader, like its other reads of old entries, and ignores consensus messages
until the block arrives, because it cannot tell whether they are of another cluster.

## A surviving disk without its old blocks

A region lost two of three disks, and its backup ended below the third's local log. Every block existed, on that disk or in the archive, but `backup create --from-disk` read only the disk, and refused the gap.
It now takes the missing blocks from the destinations in the replica's configuration. It does not use the sections, which may be as damaged as the rest of that disk. Each page must have the hash in its object's index,
and each entry the term that `log-start` has for it, which excludes the objects of a history that a restore gave up. A deliberate forgery is found when the restore verifies the backup.

## Which store counts

Release 0.4.0 asked only whether the objects under one segment could be read back. An empty mount point passes that test (bug 301), and so does a
destination that lacks all older objects (bug 303).

| Option | Objection |
|---|---|
| Require the preceding object | The first object has none. With a second destination, the whole archive would be copied into the mount point |
| Record the directory's device and inode | Both change at a remount of NFS, and a bucket has neither |
| Have the operator create a marker | Every existing archive would stop at the upgrade |
| **A marker with a random id, created at the first contact and recorded in the data directory, and a check of every object's index** | A replica that has no record and a whole local log, and first meets the mount point, takes it for the store. Nothing that it can observe differs from a new store |

A store with another marker is adopted if it has the last removed object, so an upgrade during an unmount heals by itself. The check of all indexes would
take 55 hours for 10 million objects at 20 ms (calculated), so its progress is recorded, and a start repeats only the last 4,096. One object that
was seen and is now missing starts it again from the first. An older object that vanishes is found by a read or by the audit of one object a minute.

A defect blocks removal for its destination until it is mended. That can fill the local disk, but an alert comes long before, and the alternative deletes more data into a store that is known to lose some.

## Two histories in one store

| Name of an object | Objection |
|---|---|
| With the epoch | Rolled-back disks start a second history in the same epoch. Release 0.4.0 has used the plain name in later epochs |
| With the hash of its last section | A rebuild and `backup create --from-disk` have no sections, and could not find it without a listing |
| **The plain name, or else the next free suffix** | Two further reads to learn that an object is absent |

An object counts as given up only if every page has its hash, it is not a misplaced part of this history, and the log has a recovery or an unproven election.
Anything else is reported as altered, as before. In a region with such an event, a consistent forgery is therefore only superseded and logged, if another copy exists.

A reader without sections first selected an object by its entries' terms, and the latest generation of one store. Rolled-back disks can repeat a term, and another store may have only the older history ([bug 422](bugs/bug-422-rebuild-reads-abandoned-history.md)).

| Option | Objection |
|---|---|
| Compare the candidates of all destinations | Generations are numbered per store, and the store with the right one may be down |
| A hash of the removed history in `log-start` | It changes a released format, and confirms the blocks only after all were executed |
| **A file with the hash of each removed object's last page** | 48 bytes for each object. If it is lost together with the derived files, only the terms decide |

## Threads, errors and sizes

Each destination has an uploader task, and its own threads: a runtime for a bucket, and a thread for each call to a directory, of which at most 16 may hang. A store's
failure is a `StoreError`. Only `Unavailable` stops reads, and any answer about the marker ends that. A failed read of the log is an `ArchiveError`.

An object has 128 sections whatever their size, because replicas of 0.4.0 must build the same bytes. Splitting large ones would have needed a new format, and multipart
uploads another permission. So one `PutObject` streams the object with an unsigned payload, and reads take ranges. `object_store` only signs: its client buffers an upload,
and maps `NoSuchBucket` and `NoSuchKey` to one error. Amazon's reference for `GetObject` says that a missing key gives 403 without `s3:ListBucket`, and that for
`If-None-Match` that 412 means that the object exists, and that a 409 should be repeated.

Without a limit on a whole request, a slow store could hold a thread for minutes. So the gateway and the scrub only request a block, and repeat their read once
another thread has loaded it. The scrub shares its thread with snapshots and the id index. A rebuild of derived files still reads the archive there.
