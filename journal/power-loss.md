# Power loss on separate machines

## Problem

SIGKILL keeps the page cache, so no test on one machine can show a missing fsync in the real binary
on a real file system. The simulator drops unsynced writes, but only behind the disk trait.

## Method

- 21 virtual machines with 2 cores each, one replica on each, and a client with 8 cores. The data
  directories were on ext4. `zledger init` wrote the configuration, with default settings. The binary
  was a dev-profile build (`opt-level = 1`), and traffic went through tunnels that use the machines'
  own cores, so the times below are not performance figures: the baseline local p99 was 45 to 58 ms.
- Three sites, with round trips of 180, 250 and 150 ms, 0.1% loss, 25 Mbit/s and an MTU of 1,500.
- A power loss kills the process without closing its connections and drops its unsynced writes. The
  start script then clears the runtime directory, as a reboot does, and does nothing else.
- Two clients recorded every acknowledgement. `zledger bench --cluster` sent 1,500 transfers/s per
  region, 15% of them cross-region, and applied all its checks. A separate Python script with 12
  connections wrote each reply to a file, and afterwards compared every transfer's content, status
  and position, and the exact balances of its 60 accounts.

## Results

| Run | Faults under load | Checked by `bench` | Lost or moved |
|---|---|---|---|
| A, 235 s | Each region's leader; one follower in each; each whole site; all sites four times, the last 1 s after the previous restart | 1,058,405 transfers, 210,961 balances, 82,371 reads, 202 checkpoints | 0 |
| B, 200 s | `sg` partitioned for 63 s, in which it loses its leader and buffers 1.5 million transfers. During the drain: all of `sg`, all of `fra`, then all sites | 2,399,869 transfers, 263,842 balances, 74,766 reads, 195 checkpoints | 0 |

The script's 87,884 acknowledgements of both runs were all present at their positions, and all 60
balances were exact. They still were after eight more power losses of all sites, without load. No
replica logged a warning or refused to start, and no operator acted.

Run B's faults hit the drain. Of about 750,000 transfers from `sg` to `fra`, 629,274 were open when
`sg` lost power. `fra` lost power while `sg` was still replaying its log. When all sites did, about
625,000 were open to `fra` and 215,000 to `va`.

| Power loss in run A | Power off for | Gap in the script's acknowledgements |
|---|---|---|
| A follower | 3 s | None over 0.25 s |
| A leader | 4 s | 0.38 to 0.55 s |
| A site | 4 s | 5.3 to 6.6 s there, none over 0.25 s elsewhere |
| All sites | 4 s | 6.9 to 7.7 s |

## The test can fail

A throwaway build omitted the `fdatasync` of each log batch. All sites lost power once.

| Load | Result |
|---|---|
| Both clients | All 21 replicas refused to start: `log-0000000000-1 is corrupt at offset 4193792: invalid seal`. The log had moved to a second segment, and recovery noticed that the first was incomplete |
| The script alone, so that the log stayed in one segment | Every replica started, with no alarm. Of 7,880 acknowledged transfers, **3,954 were lost**; 1,944 positions were assigned twice, and all 60 balances were wrong |

The second case is the one that only a client's record reveals: all regions rolled back together, so
no region held a head that contradicted another.

## What it found: a restarted region certified its whole replay

In run B, `fra` had a leader 0.4 s after its restart, and its followers had replayed their logs after
4 s. The leader needed 9 s, and had still opened no session to another region after 20 s. The drain
stood still meanwhile.

Every replica signed every seal that it replayed, and the followers sent these signatures to the new
leader. It verified them on the thread that also runs the gateway, although nothing uses a
certificate from an earlier term. The cost grows with the log since the last snapshot.

Time from the start of all 21 processes until all three links had a session, on run B's data (about
100,000 blocks per region), three restarts each. The first two rows alternated.

| Build | Seconds |
|---|---|
| Before | 11.7, 11.7, 11.8 |
| No replica signs a seal of an earlier term (chosen) | 6.7, 3.8, 5.4 |
| Only the leader drops such signatures, unverified | 8.4, 8.3, 8.6 |

The measured build filtered in the executor. The filter is now in the gateway's actor, so that the
simulator's checker still sees every head. A head covers all earlier blocks, so the first seal of the
new term still detects a divergence.

## Limits

- The emulated power loss tears no 4 KiB block, and cannot show a disk that ignores flushes. Torn
  writes are covered by the storage tests and the simulator.
- Only a few replicas wrote a snapshot in these runs, so most restarts replayed the whole log.
- While a restarted replica replays, `/v1/status` shows the link counters of the replayed height. A
  script that waited for `buffered_count` to fall took that for progress. It must also check `ready`.

## After direct writes

The log's write path changed ([direct-writes.md](direct-writes.md)), so a smaller test was repeated on three machines, each with one region of three replicas and eight clients. All replicas of a region lost their unsynced writes at once, under load, and their markers were removed. All 7,841, 13,973 and 9,456 acknowledged transfers were then found at their heights. It had no control without `fdatasync`.

## A test that fails without the sync

A power loss that keeps direct writes cannot show a missing `fdatasync`. The cluster test `sync`
preloads a C library instead. It copies each write to a log segment, and publishes the copy only when
a sync that started after the write has returned. At each acknowledgement, the test requires the
transfer's reference in the copies of a majority. Syncs start 100 ms late on two of three replicas, in
each combination, so every majority needs a late one. A slow machine can hide a fault from this test,
but cannot fail a correct build. Blocking the syncs and waiting for no reply would have shown only
that some sync is awaited, not that it covers the entry.

| Throwaway change | Three replicas | One replica, through a segment's seal |
|---|---|---|
| No sync | Fails | Fails |
| No sync of the batch that seals a segment | Passes; it seals none | Fails |
| The sync precedes the write | Fails | Fails |
| `Persisted` is sent before the sync | Fails | Fails |
| A follower acknowledges before its sync | Fails | Passes; it has none |
| The leader counts its own unsynced entries | Fails | Fails |

It does not check the syncs of votes or of directories; the simulator does.

## Release 0.2

A release build on 3 x 7 virtual machines, with the reference round trips and 0.5% loss. `bench --cluster` sent 1,500 transfers/s per
region for 150 s. Power was cut for about 3 s each time: on one replica, on `sg`, and on all 21. The sites were then partitioned and
buffered 1.8 million transfers, and `va` lost power. After the heal, `sg` lost power, and then all 21 again. These runs had neither the
separate script nor a control without `fdatasync`.

| Commit | Machines | Open at `sg`'s power loss; at the last | Checked by `bench` | Violations, alarms and logged warnings |
|---|---|---|---|---|
| ceebdb7 | 2 cores, MTU 1,500 | About 1.2 million; under 10,000 | 2,482,311 transfers, 399,984 balances, 253,654 reads, 108 checkpoints | 0 |
| b2cb8cb | 8 cores | About 0.7 million; 0.2 million | 2,458,252 transfers, 398,576 balances, 244,667 reads, 99 checkpoints | 0 |
