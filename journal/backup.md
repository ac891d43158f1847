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

A restored region skips terms. Otherwise its new entries could have the height and term of lost
ones, and both Raft and an incremental backup would take them to be the same. The first version added a
constant, so two restores from one backup shared their terms. The time of the check is now added too.

## A forgotten global vote

A backup that covers every head passes the check, and can still lack the blocks after the last seal, which
may store a global vote or entry. On 0.1.0, sg was restored, elected a leader with the lagging va, and
checkpoint 10 got two roots. fra stayed at 10 while the others reached 110, with no alarm.

| Option | Verdict |
|---|---|
| Fail the check if a peer has a later global entry | An online backup then almost never passes |
| Copy the peers' terms and entries into the backup at the check | Checkpoints would resume with one link. But a gateway can hold the lost region's acknowledgement of an entry that it has not stored yet, which no read sees. Safety would rest on a delay |
| Mark the member as `Behind`, as in a region | A global leader of 0.1.0 then appends a rejoin entry, and panics on its context |
| **Abstain until a checkpoint has a head from after the restore** | Chosen. That head is the nonce of a rejoin entry, so it needs no new entry or replicated state, and works at protocol version 1 |

The restore appends one entry in the next multiple of 2^44 terms, and each new gateway finds it by a binary
search. While it abstains, the region acknowledges only committed entries, which lets it catch up.

The first version sent no vote at all. That stops checkpoints for good once two of three regions are
restored, which no test had; it was found by listing what a disaster drill does. A restored region's
promises now count when every other region has made the same one. They travel in a version 2 message, and
a restored candidate or leader applies the rule to what it receives. With two regions, every quorum is
unanimous anyway.

The cost: with the restored region and only one other, checkpoints wait. Transfers do not.

The simulator's planted bug, which hides the restore, gave two values for one checkpoint in 11 of 60 seeds
of 3 x 7 that plan a restore. Without the bug, 301 seeds of all sizes passed.

### A stopped region with the only copy

Seed 13200123 with `--size 3x1 --outage-hours 0` gave checkpoint 4 two values at 88be06d1. Regions 0 and 2 committed it without region 1.
Region 0 was readmitted without it. Before it had caught up, an alarm stopped region 2. Region 0 then ended its abstention, by the rule
that the regions that are not stopped remember its votes, and the unanimous quorum omitted region 2 as well. Both rules guessed. With four or five regions,
two restored ones and a stopped one did the same.

| Option | Verdict |
|---|---|
| Copy the peers' global logs at a readmission | Not built. It narrows the window, and does nothing for a restore or a reboot |
| Compare with `checkpoints.size` in the stopped region's heads | Not built. A head does not show an entry that the region has only stored, and that a lost leader has published |
| Let the stopped region supply its entries | Not built. It would have to lead, and it may be dead or faulty |
| Always wait for the stopped region | Any later power cut would stop the checkpoints of a ledger that has an alarm |
| **Omit a stopped region only where that loses nothing, or after `declare-loss`** | Chosen |

The exception in `must_abstain` is deleted. The unanimous quorum omits a stopped region if stopped and abstaining regions together are no majority,
or if the latest checkpoint has the alarm in every other region's head. An uncommitted entry with those heads is not enough, because a deposed
leader can append one. Otherwise the candidate logs the cause and waits. A declaration about a region that already had an alarm used to change
nothing, so the state now records it, by epoch. A later readmission compares the backup's last checkpoint with the other regions', once they have its number.

The seed now waits from 23 s, and keeps checkpoint 4 after region 2's readmission. The cost is that checkpoints, and the ending of the stopped region's holds,
need an operator if a restore or reboot and an alarm fall between the same two checkpoints. If the second backup lacks the entry too, it is lost, as for two regions
that are lost together. Its number is then [skipped](lost-knowledge.md#checkpoint-numbers).

## What else a restore forgets

| Lost | Handling |
|---|---|
| Revocations | The restore's entry repeats those of the other regions. A list to replay by hand left a revoked key working until someone did |
| Recorded credentials | Repeated too. Otherwise a rotated operator would lose both keys |
| A head that is only in a peer's global log | The global leader proposes its own head before the others record it. The check missed it, and so did a peer's next gateway. Both read the global log now |
| A member set | The check compares the sets, since a peer can have one without a later head |
| Local transfers, freezes and other settings | No other region has them. Receipts and the operator's records do |

## Effect on local latency

One region of seven replicas served 3,000 transfers/s in phases of 6 s. In every second phase, full
backups of about 5 MB ran back to back, at about 11 MB/s. This was a debug build on a busy machine (load
average 50 on 32 cores), with the log in the page cache, so it shows only that no large effect exists.

| Local p99 in ms | First | Second | Third |
|---|---|---|---|
| Without a backup | 106.5 | 17.5 | 13.1 |
| With backups | 22.3 | 11.3 | 12.9 |

## Following the log

`create` in a loop lost up to its period plus the age of the last certified head. Each run also added a
file, and read the last one again, up to 32 MiB. Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| Transport | Polling `/v1/admin/log` every 200 ms. It needs no change of the server | A Raft learner or a stream: a lower lag, but a member with keys, and state in the leader. Waiting for the backup in a commit puts it on the write path |
| End of a step | The last committed block | The last certified head: every block is signed, but it is up to a second older. The unsigned suffix is what `--from-disk` already stores |
| Small increments | One append-only tail, which becomes a file of blocks at 32 MiB | A file for each step: 158 million a year. Rewriting the last file: 16 MiB for each step on average |
| Torn appends | The manifest has the tail's length, at three syncs a step | Scanning to the first invalid frame: one sync, but a shortened or damaged tail would verify |
| Readers | No lock. They load the tail at their start, and the other files never change | The shared lock of 0.1.0: a verification of hours would stop the backup |
| Lag | The start time of the last step that caught up | A difference of heights, which needs the region and reads 0 when the follower is dead |

A step first reads the backup's last block. That read is linearizable, so the height that the replica
reports afterwards covers everything acknowledged before the step. In the other order, a lagging replica
would give a false `complete_until`. A step costs three requests, a fourth for a head once a second, and
the new bytes. Only the start lists the directory.

Kills of `create` had a sibling fault: one during the first manifest's write left a temporary file, and the
directory was then "neither empty nor a backup". Later ones leaked up to 32 MiB each. Both are handled at
the start now.

One region of seven replicas, 3,000 transfers/s for 20 s, 50,000 accounts, dev profile, new clusters in
alternation. The lag was sampled every 13 ms. The 32-core machine's load rose throughout, and `bench`
called every run but the fourth invalid. So the p99 shows nothing either way, and needs an idle machine.

| Run | `follow` | Load average | Local p99 in ms | Lag in ms: p50, p99, maximum | CPU of `follow` |
|---|---|---|---|---|---|
| 1 | No | 44 | 18 | | |
| 2 | Yes | 54 | 45 | 125, 230, 257 | 0.013 cores |
| 3 | No | 83 | 121 | | |
| 4 | Yes | 93 | 31 | 127, 229, 257 | 0.014 cores |
| 5 | No | 104 | 463 | | |
| 6 | Yes | 142 | 365 | 151, 313, 407 | 0.015 cores |

It used 36 MB of memory. In eight runs of `region_that_loses_every_disk_under_load_keeps_all_that_the_backup_claims`,
with three replicas and 900 to 1,900 transfers/s, the lag at the loss was 57 to 227 ms, and 33 to 365
acknowledged transfers were lost. The test's first version killed the region just after a step, and so
measured only 35 ms.

One run by hand had a replica with 1.4 million transfers, whose blocks below 653 were only in a directory
archive. `create` and `follow` copied them from it, and `check` and a region's restore worked. `--from-disk`
extended the current backup, and refused an old one. It needs the archive's certified hashes to read more,
which are in the replica's derived files; that was not built.

A short lag does not let a busy, connected region pass `backup check`: a head crosses a link with each
cross-region transfer. [readmission.md](readmission.md) has the remedy.

## Two races in the test of an abstention

`restored_region_is_no_part_of_a_global_majority_until_the_others_meet` failed once in CI. It waited for
three checkpoints and then cut a link, but up to four entries from before the restore can commit first,
and the region then rightly still abstains. In 96 runs under load, the last wait timed out in exactly the
80 in which the abstention had not ended. The test now also waits for a checkpoint with a new head; a
second review found it as strict. In 2 of about 410 further runs it failed early. The one whose output was
kept had a log without a checkpoint that has the region's own head, which `backup check` rightly refuses.
The test now waits for one before it stops the region.

## A refused connection is no evidence

`check` took a refused connection to a replica's URL for its host's statement that no process runs. A
firewall's `REJECT` and a stopped proxy refuse too: with a running region's URLs at closed ports, it wrote
a clearance. Three sources of a real statement were considered:

- The directory lock of `create --from-disk`. It also succeeds on a copy of the disk, and a lost disk has none.
- Binding the replica's address on its host. A stopped tunnel on the operator's own machine passes that.
- The operator, with `--stopped-replica` (chosen). Only the operator can know about a host that is gone.

A flag that is always needed is passed by habit, so it no longer switches the probes off. An accepted
connection now fails the check with or without it.

## What a passed check cannot promise

The other regions know a region only up to the last head that reached them. A region that settled a
transfer or a freeze after that head and then lost every disk looks to them, and in the backup, exactly
like one that did not. No check can tell the two apart, so no alarm can follow. The same holds for
`resume-local-writes`: the chain that it continues has no trace of a lost local debit. Both are the
contract, and the commands print it, also with `--json`, which had omitted it.

A host often can tell. The commit index beside its signing key outlives the data volume, but the restore deleted it unread, as "ahead by
design". A directory whose log was unreadable counted as a lost disk, although its own `commit-index` was intact. Both are now compared
like a log. The backup must have the recorded entry, by index, term and cluster; a later term alone is no evidence, since a restore raises it.
The record has no time, so the consent given to `check` covers it by the file's modification time. The member set and the key are now checked
first: otherwise the refusal for lost blocks would advise `--accept-rollback` where that does not suffice. The rejoin watermark is not compared,
because its entry need not be committed. 14 process tests had erased only a data directory and restored an older backup without consent.

## The end of resumed local writes

[A possible loss ends resumed local writes](bugs/bug-005-second-rollback.md). The executor found it in the entries' terms and contexts,
and cleared the flag outside `Ledger::execute`. A state root covers the flag, so nobody who had only the blocks could recompute one.

| Option | Verdict |
|---|---|
| Leave the flag out of the root | Rejected: an installed snapshot could then resume writes unnoticed |
| A command in the entry that marks the election, and in the restore's block | Rejected: the winner appends the mark before it has executed its log, so it does not know whether version 4 is active there |
| Record it with the end of the wait for the other regions | Rejected: a follower forgets that wait after a timeout or a snapshot, and a restore has none |
| **The leader proposes `StopLocalWrites` before any other block** | Chosen |

Every replica remembers the last possible loss among the entries after its snapshot. A leader owes the stop if the flag is set and no
command has followed that loss, so a successor records what its predecessor did not. It waits for its executor only while that loss is
unexecuted or the stop is owed, so an ordinary failover takes no longer. Lookups from before the stop are repeated. The first test of that
rule passed without it: after a power cut of all replicas, none looks a write up before a new head is certified. It needs a replica that
kept running.

Logs of versions 1 to 3 imply the stop as before. Their blocks do not determine the flag, so the activation of version 4 clears it, and
the operator of such a region resumes once more.

## The checks of a following backup

`follow` was written beside two fixes of `create`, and had neither: it copied from [a URL of another region](bugs/bug-261-backup-of-another-region.md),
and never read [its earlier files](bugs/bug-109-incremental-backup-over-damage.md) again. Both commands now share one source, which asks a replica for
its region before each step. A wrong URL is skipped with a warning, because exiting would stop the backup over one entry of a file.

The follower verifies 256 MiB when it starts, and then one file and its tail every 5 s, which is at most about 7 MB/s. A damaged file ends it,
so `backup status` and the metric show a growing lag. A damaged tail is written again as a file of blocks, since its entries are still in memory.

The first step of a new backup claimed a completeness time without a linearizable read, because it had no last block to compare. It no longer does.

`backup readmit` goes through the same comparison as `check`: it needs `--stopped-replica`, repeats while another region's records change, and
each host still compares its logs and its member sets before a restore.
