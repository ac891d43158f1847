# Library assumptions

## Problem

The simulator and the fault tests run on a model of the disk and on a 1,500-byte relay, with fresh
certificates. They cannot show where the code assumes something that a library or the kernel does
not promise. So the code was read against the source of raft 0.7.0, quinn 0.11.12 (quinn-proto
0.11.19), rustls 0.23.49 and hyper-util 0.1.23. The Linux semantics are from general knowledge of
its system calls, not from its source.

## Mismatches, all fixed

| Assumption | Actual behavior | Fix |
|---|---|---|
| Every TLS connection verifies the certificate | A resumed session does not, and gets new tickets. A test connected with an expired certificate. Only the API port compared the expiry itself, and only concurrently with the first request | No resumption, at either end |
| An unsynced marker does not survive a reboot | On a disk it does. An image of the machine then restores a marker that proves its rolled-back log | The marker file holds the boot id |
| Every path carries 1,400-byte datagrams | WireGuard's default carries 1,392. quinn pads Initial packets to `min_mtu`, so no session formed in 60 s | MTU discovery from 1,200 to 1,400 bytes |
| What a start reads is durable | After a kill before the sync, or a failed sync, it may be only in the page cache. The log rewrote its tail, but the identity and the mirror manifest did not | The start writes both again |
| Syncing a file and its directory suffices | The entry of a new directory in its parent needs its own sync. Backups, restores, formats and key directories lacked it, and the receipts file of an import lacked any directory sync | `create_directory`; the receipts file syncs its directory, and has mode 0600 as in the Python SDK |
| `rename` replaces the file at a path | It replaces a symbolic link. A retired signing key stayed at the target, and `--move-aside` restored onto the link's file system | Both resolve the link |
| A replica can open its 9,500 connections | Outside the systemd unit the soft limit is usually 1,024, and failing to open a segment stops the replica | The binary raises the soft limit to the hard one |
| `TCP_USER_TIMEOUT` ends an idle connection after 5 s | It is checked when the next keep-alive probe is due, by default 75 s later | A probe every second |

The tests of resumption, the MTU and the identity were seen to fail without their fixes. No test
cuts the power after a directory's creation, and the keep-alive test checks only the socket options.

### Cost of MTU discovery

`measure bulk` and `measure outage` with their defaults (200 MB each way, 250 ms, 0.5% loss), three
alternating runs on a 32-core machine with a load average of about 80:

| | Fixed at 1,400 bytes | Discovery |
|---|---|---|
| Transfer time | 2.72-2.85 s | 2.74-2.93 s |
| CPU time, with the relay | 4.5-4.9 s | 4.6-5.1 s |
| Data resumes after an outage | 566-697 ms | 554-693 ms |

Six more pairs took 2.20-2.50 s and 2.19-2.50 s. At 5% loss there is a cost: eight pairs took
2.85-3.27 s and 2.99-4.18 s, with medians of 3.08 s and 3.18 s. Its cause was not isolated.

A fixed 1,232 bytes would also fit every path, but needs 14% more packets. It was not measured.

## Checked without a finding

**raft-rs**

- The driver uses `Raft` without `RawNode`, so it implements the `Ready` contract itself. Votes
  and acknowledgements wait for the write that covers them, and a candidate leads only after its own. `persisted` falls when a
  suffix is replaced, also for writes in flight. The stored commit index covers only durable entries.
- `Storage::entries` may return a prefix or `LogTemporarilyUnavailable`. Any other error would start
  a snapshot or panic, and is never returned.
- ReadIndex, leadership transfer and all counting are the driver's own, and use no lease.
- The assertions on the message path are guarded: term 0, a conflict below the commit index, a
  commit index beyond the log, `become_leader` before the log is durable, and a missing `Progress`.

**quinn**

- Dropping a `SendStream` finishes it, which would deliver a truncated segment. No write can be
  cancelled halfway, because none blocks: a segment has 64 KiB, the stream window is 1.25 MB, and the
  connection's windows are unlimited. Lowering a window would need a length in each segment.
- `stopped` resolves when a finished stream is acknowledged. The session's loop awaits only
  cancellation-safe futures, and each `read_to_end` has its own task.
- 0-RTT is off: `max_early_data_size` stays 0.

**rustls and hyper**

- Every port requires a client certificate and maps it to one identity. Writers flush. Frames carry
  their length, so a missing `close_notify` truncates nothing unnoticed.
- A wrong guess: that hyper-util waits forever for the first bytes while it detects the HTTP version.
  In 0.1.23, `header_read_timeout` covers that.

**Files**

- A failed sync is never retried. The preallocator and the writer use separate handles, so neither
  consumes the other's error. Short writes are continued.
- Direct writes are used only if `statx` reports 512-byte alignment, and readers take the partly
  filled sector from memory. The directory lock is released explicitly. No file is memory-mapped.

## Remaining limits

- A device with 4 KiB physical sectors rewrites acknowledged neighbors of the last log sector, and a
  power cut could destroy them. That is [fixed](bugs/bug-198-torn-physical-sector.md).
- An established connection between replicas outlived the expiry of its certificates. That is [fixed](bugs/bug-127-connections-outlive-certificates.md).
- Linux silently limits the UDP buffers to `net.core.rmem_max`.
- A kill inside a key rotation can leave a temporary file of mode 0600 with the keys.
