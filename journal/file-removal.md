# Freeing the space of removed files

## Problem

One reference run had stalls of 0.2 and 0.4 s in all three regions after its drain, when snapshots and
index runs are replaced. Every restart of three replicas also began with a second whose p99 was 20 to
38 ms, in all regions of the machine, while the disk discarded up to 149 MB. A start removes the log's
spare segments, and the testbed's `wipe` removes a whole directory.

The first look at the reference runs dismissed file removal, because other runs had discarded more in
5 s without a stall. The rate is the wrong measure: the size of one request decides.

## Measurement

ext4 without a journal, mounted with `discard`, on the virtual disk of an idle machine. One process
repeats a direct write of 4 KiB and `fdatasync`. Another truncates a synced file of 512 MiB in steps, at
500 MiB/s. One run each, and two of 4 MiB.

| Step | Sync p99, ms | Longest sync, ms |
|---|---|---|
| 16 MiB | 2.0 | 15.2 |
| 4 MiB | 2.9; 0.8 | 8.6; 2.5 |
| 1 MiB | 0.5 | 1.5 |

So a discard blocks the device for 0.6 to 2 ms per MiB. Extrapolated, a file of several hundred MiB, such
as a base snapshot, gives the two stalls. That case itself was not measured: the probe had inherited the
file's descriptor, so closing it freed nothing.

## Options

| Option | Result |
|---|---|
| Tell operators to mount without `discard` | Leaves the stall in a common default |
| Each caller shrinks its files within its own budget | Snapshots, two indexes, mirrors and the log would each need it, and none knows when its last reader ends |
| Overwrite old files instead of removing them | Changes the crash recovery of each format |
| **`FileSystemDisk` keeps a removed file open, and a thread truncates it** | One place, and no caller changes |

- A removed file must stay readable through open handles. Every handle takes a shared `flock`, and the
  thread needs the exclusive one. A file with another hard link is left alone.
- The thread syncs the directory first. Otherwise a power loss could undo a rename and keep the truncation.
- A step is 512 KiB every 32 ms, or 1/2048 of the queue if that is more. Files are freed at once when the
  queue exceeds 1/16 of the free space or 128 files, and when the process ends.
- A process that takes no lock, such as `cp` on a running replica's directory, can now see a removed file shrink.
- The truncation of derived files at a start is unchanged.

[release-0.2-figures.md](release-0.2-figures.md) has the runs with and without it.
