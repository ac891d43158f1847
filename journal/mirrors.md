# Mirrors

## Problem

A remote read must work during an outage, and return the account's exact state at its region's head
in one checkpoint. Each region mirrors 36 million accounts on four replicas. Mirrors are the
lowest-priority user of a disk whose `fdatasync` tail sets the ledger's p99, and of links whose
bandwidth sets the drain time.

## Design

Applying the values at seal `h` of all accounts changed in `(s, h]` to an exact state at any height
in `[s, h]` gives the exact state at `h`. Pushes, pulls, scans and stored layers are all such sets,
so loss, duplication and leader changes need no other safety argument.

The alternatives in this table were rejected by reasoning, and were not built.

| Decision | Alternative | Why |
|---|---|---|
| The leader gives all holders one target checkpoint | Each holder follows the latest | Slow holders skip different checkpoints, and no majority forms |
| A pull copies per-seal changes into the requester's buffer | The origin coalesces a delta | Pushed, pulled and third-region data take one path, and can be cut at any head |
| One scan feeds several holders; one that lags by 2 s is excluded | A scan per holder | A third of the bytes on the link, and of the pinned state at the origin |
| Holders write scan chunks as they arrive, and merge afterward | Sort before serving | The origin sorts only 32,768 accounts at a time, and reads start after one pass |
| Small layers share a file; two manifest files are overwritten in turn | A file per layer, and a renamed manifest | 2 syncs per checkpoint, instead of 5 with three regions |
| Pages omit fields that repeat, in the same bytes on the wire and on disk | Fixed 27-byte records | 6.3 bytes per account in the run below; holders write without decoding |

## Measurements

`cargo test --release -p zledger-mirror -- --ignored --nocapture`, on an AMD EPYC virtual machine
with ext4, shared with other builds (load average 8 to 18). One region mirrors two others of 18
million accounts each, with interleaved banks and random 27-bit balances. Each origin changes 6,000
accounts per second. The round trip is 240 ms, without loss or a bandwidth limit.

Durations are **virtual time**: they include windows and pacing, and exclude CPU and disk time. Real
time is for all replicas on one thread. Disk figures are for one holder.

| Phase | Virtual | Real | Written | Syncs | Disk at end (peak) | Read, cached |
|---|---|---|---|---|---|---|
| First load, until readable | 11.0 s | 5.3 s | 229 MB | 194 | 229 MB | 1.6 ms |
| Merge of the scans | 9.2 s | 9.0 s | 227 MB | 210 | 229 MB (342 MB) | 75 µs |
| Steady state | 120 s | 7.5 s | 82 MB | 322 | 241 MB (247 MB) | 48 µs |

- The first load sent 229 MB between regions, once for the three holders.
- Steady state makes 2.7 syncs per second. Two are the checkpoint's; merges and new files add the
  rest. With 250 changes per second and origin, a test bounds it at 62 in 30 s.
- The whole process, with two origin leaders and three holders, peaked at 61 MB through the merge,
  and at 211 MB after the steady state. That includes the test model's history of 1.4 million
  values, which was not measured separately. Change buffers are capped at 48 MiB per replica.
- A holder reopens its files in 13 ms.
- Reads are slow until the merge ends, because a scan arrives as 550 runs per origin whose id ranges
  overlap.

## What failed

- **Pulling only up to the next buffered seal.** It avoided duplicate bytes, but filled one gap per
  round trip. In the random simulation (seed 1, under 10% message loss) holders advanced more slowly
  than the origin, and the readable checkpoint stayed at 49 while the latest passed 100. Seals too
  large to push have the same effect without any loss. A pull now extends to the target.
- **Leaving a large merge's commit to the next checkpoint.** The peak was 359 MB instead of 342 MB,
  and reads still took 2.0 ms when the mirror reported no background work.

## Holders that are down, and origins that are cut off

Both decisions of this section were later reversed: see [refused remote reads](bugs/bug-068-refused-remote-reads.md).

At first replicas 0 to 2 were the only holders, so two of them down froze remote reads although five
of seven replicas ran. A cut-off origin whose head no majority of holders had froze them too.

| Option | Verdict |
|---|---|
| Every replica holds a mirror | 2.3 times the mirror writes on a shared disk, always. Rejected by reasoning |
| Advance with one holder | One failure then removes the readable checkpoint, and three still freeze it |
| The holder set as replicated state | Needs a command, and gains nothing: any pinned copy is exact |
| **The leader derives the set from reports** | Chosen. The healthy case adds no disk I/O; other replicas send a 3-byte report twice a second |

For a cut-off origin, the first idea was to omit it from the target, like a stopped region. That
refuses reads that one holder could still answer. Its head is *optional* instead: a holder pins it if
it has it. Silence was also the wrong signal, because large seals are not pushed during a replay.
A head that stays the same for 10 checkpoints needs no clock, and never fires in the region that is
itself cut off, which gets no checkpoints. The cost: if no holder has that head, the origin's
accounts get 503 where they used to get an older exact answer. One number covers all origins, so
the older answer and progress for the others exclude each other.

The simulator now requires remote reads with any minority down.

## A minority crash in an outage

Replacement needs the origin. So with a region cut off and its three holders killed, remote reads were
refused until the heal, although four of seven replicas ran.

| Option | Verdict |
|---|---|
| Every replica holds a mirror | 2.3 times the writes, also in the scan after a drain. Not built |
| Erasure coding, 4 of 7 | 1.75 copies instead of 4, but every read asks four replicas. Not built |
| A fourth holder alone | The checkpoint could advance on three, and the fourth would then lack it. A second crash, after the first three returned empty, would still end the reads |
| **Four holders, a wait for all of them, and copies between holders** | Chosen |

- The checkpoint waits up to 1 s for every holder that has the present one, so an advance does not reduce
  the number of copies. Two holders still suffice for progress.
- A holder that lacks an origin at the readable checkpoint, and has got nothing from its leader for 3 s,
  asks another for "the accounts after this id". The answer is the same from any holder at that height, so
  the sender keeps no session. Copies use the holder's write budget, and wait during a replay.
- The cost is a third more mirror writes in a region: by the table above, 229 MB of disk and 2.7 syncs per
  second on one more replica. The WAN carries no more, because one scan feeds all holders.
- A read tries connected holders first. Each crashed one would otherwise cost its timeout of 500 ms.

On 21 real processes, with holders 0 to 2 killed for 45 s of an outage, 753 reads were answered with a
longest gap of 0.1 s. The checkpoint number never decreased, also after old and wiped disks returned.

## A follower that missed a readmission

A follower that was down during another region's readmission served that region's lost balances: 1300,
where the other replicas answered 1000 at the same checkpoint. A copy was discarded only if its height
was below the new epoch's start, but the leader's messages can arrive before the follower executes the
readmission. A target whose `accounts_height` was the backup's matched the lost layers, and raised their
height above the start. In a busy region, a scan since the lost height did the same, durably.

| Option | Verdict |
|---|---|
| Test the top layer's height instead of the matched one | Covers the target, but not the scan. Not built |
| An epoch in every message and in the manifest | New peer and disk formats for what the view already has. Not built |
| **A holder stores only heights that its own executed checkpoint covers** | Chosen |

The store adds layers and pins heads only from the epoch's start up to the origin's height in the latest
executed checkpoint. The view that admits a height of the new epoch therefore also discards the lost
layers, and no stack on disk spans two epochs. After a restart the layers can be ahead of the view; they
then accept no copy, which could be of the earlier epoch. Early messages wait in the queue, because dropping
them would cost a retransmission whenever a follower executes just after its leader. They do not block it:
the last chunk of a scan can wait for a whole outage. The cost is that a checkpoint becomes readable only
after a majority has executed it, which was not measured in a drain.

The simulator compares each remote read with the chain of its checkpoint, so it would have reported this
answer. No seed was known to produce it. That takes one of the about 11% of seeds that lose a region, a
follower whose execution lags its leader's messages across the whole readmission, and a read of an account
that only lost blocks changed. The mirror's own simulation had no readmission, and gave all replicas each
view at once. It now has both cases (`tests/simulation/readmission.rs`).

## A long chain of pulls

After a drain of 2 million holds over 500,000 accounts, remote reads were current only after 21.7 s. Its changes still fitted in the origin's buffer, and a pull took at most 32,768 accounts per round trip.

| Option | Verdict |
|---|---|
| A scan instead of a long chain | Not built. It sends each account once, but a flapping link might never complete it, and a requester that has started one never returns to pulls |
| Several pulls in flight | Not built. The requester does not know the heights at which deltas end |
| Always replies of 3 MiB | Not built. One takes 25 s at 1 Mbit/s, and is lost whole |
| **The origin doubles a reply while the next pull comes within 750 ms** | Chosen. It needs no new message, so a requester of 0.3 gains too |

That drain then took 5.2 and 4.2 s in two runs on a busy machine. In the mirror's simulation, 30 signing points of 20,000 changes take 2.2 s instead of 8.2.

## A failed sync of published layers

Simulator seed 16009342 logged "a mirror layer is damaged" 1.1 s after an injected sync failure. A new readable checkpoint
and a discard both published the store's whole contents, including uncommitted layers. The failed sync lost their bytes. The
store was dropped for 2 s, but its readers kept those layers. No answer is wrong, because every page has a checksum and a failed
read returns no account. Nothing durable is lost: the store reopens from its manifest, which names only synced layers, and fetches
the later changes again. The effects were a false warning and, if the lost layer was the output of a merge, remote reads that
this replica had to forward until the store reopened.

Both operations now edit the published contents, so only a commit publishes a layer (`src/store/tests.rs`). Clearing the readers
after a disk error was rejected by reasoning: a replica with a full disk would stop serving its committed checkpoint.

## Limits

- A seal whose changes exceed 1 MB or 131,072 accounts is covered only by a scan. If every seal is
  that large, the readable checkpoint does not advance. The leader avoids that by sealing after
  30,000 units of weight.
- During a replay of 50,000 transfers or more, scans and large merges do not start, for at most
  60 s, and pulls are 3 s apart. Those in progress continue. The effect on the local p99 has not
  been measured by itself. The tables above are for writes at 25 MB/s; under load, holders now use the
  background budget ([replay-pacing.md](replay-pacing.md#the-seconds-after-a-drain)).

## How a mirror serves the readable checkpoint

Every replica has a *mirror* of the other regions' balances. The region's readable
checkpoint advances once a majority of the voters has it, so it outlasts any minority's crash. A
replica that lacks it forwards the read to one that has it, and copies the balances from their
regions or, in an outage, from another replica. A region that missed changes of a cut-off region gets
them from a third region: from its leader's memory, or after about ten checkpoints from its mirror.
Mirrors store only changes that a checkpoint covers, which no valid restore discards.

From protocol version 3, a replica that starts without the accounts of a region whose link is autonomous
is not ready until it has them, so disks that are replaced one at a time keep a copy. It stops waiting
if no replica answers for 12 s, or if other work defers the copy for 2 minutes.
