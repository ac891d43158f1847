# Rejoin after a restored or wiped disk

## Problem

Raft assumes that a member remembers its votes and acknowledgements. A restored disk looks like an
ordinary restart. With rejoin off, 51 of 100 seeds of the randomized test change a committed entry,
elect two leaders in a term or grant a stale read. This script loses an entry every time: commit on
four of seven, stop those four, and return one of them to the other three with an older disk.

## The rule

Each start has a random incarnation and a trust level. Every message carries both.

| Trust | When | Counts as |
|---|---|---|
| Proven | The disk covers a proven marker, the member has rejoined, or an operator attested it | 1 |
| Unverified | There is no marker: a new group, or a power cut | 1, minus `m` for all of them together |
| Behind | The disk lacks what the marker records, or is a replacement that has not rejoined | 0 |

A quorum is a majority in which that count reaches `ceil(n / 2)`, so that every other majority
contains a member of it that remembers. `m` is `tolerated_rollbacks`, capped at `floor(n / 2)`. For
odd `n` this equals `majority + min(m, unverified members)`. The same predicate decides pre-votes,
votes, commits, read confirmations and check-quorum, and unverified members count in it only
after [the wait for all voters](#two-old-disks-and-a-reboot).

| Members (`m` = 1) | 1 | 2 | 3 | 4 | 5 | 7 | 9 |
|---|---|---|---|---|---|---|---|
| Needed after process crashes | 1 | 2 | 2 | 3 | 3 | 4 | 5 |
| Needed at creation and after a power cut | 1 | 2 | 3 | 3 | 4 | 5 | 6 |

The leader appends a rejoin entry that names each unproven incarnation. A member is proven once it
has durably stored that entry and a commit index that covers it. The entry is newer than anything
that the member forgot, and members that remember hold it. So:

- An entry that a forgotten acknowledgement can still commit precedes it, and the member has it again.
- A candidate that holds a forgotten vote of a higher term fixed its log before the entry existed.
  Any quorum for it includes a holder of the entry, which refuses it on the log comparison. This does
  the work of the crash vectors in diskless recovery protocols, with no extra field.

The marker is the durable term, vote, last position and trust. Steady state costs one marker store
per completed sync, and an incarnation and a trust level per message.

## Where the first design was wrong

1. **"Unproven voters count again once their logs match the winner's" loses entries.** The model
   finds this with five members. X votes for A in term 2 and is restored. L wins term 1 with the
   enlarged quorum {L, X, P, R}. X matches L's log, counts again, and {L, X, P} commits. R then votes
   for A, which wins with X's forgotten vote and overwrites the entry. Now the only way back is the
   rejoin entry, committed under the enlarged rule. This costs one more commit after a power cut.
2. **A restored leader could lead its term twice.** Raft repeats a vote for the same candidate and
   term, so even all members together re-elect it, and one (term, index) can then name two entries.
   The model finds this in 8 steps with three members. A voter now grants one request per term.
   raft-rs never retransmits a request, so nothing is lost. Delayed grants have the same effect, so
   a grant echoes the candidate's incarnation.
3. **Resetting the follower's progress is not enough.** A heartbeat sent before the leader learns of
   the new incarnation still tells the follower to commit what it once acknowledged, and random
   incarnations have no order. The follower now commits only what this incarnation matched in this
   term. The reset remains, for liveness.
4. **"Disks known to be behind never count" deadlocks even groups.** A group of two has no majority
   without the wiped member. I first exempted only `n = 2`; the randomized test then stalled in an
   even group with half of its disks lost, where no attestation is safe. In an even group, a member that
   is behind may now complete a majority whose reliable members already number `n / 2`. In odd groups
   it never votes, and its acknowledgements never change a decision.
5. **"Only a proven replica advances the marker" makes detection temporary.** A member that is behind
   passes the old marker while it catches up, and its next start would look proven. The marker now
   always advances and records the trust, which a restart inherits.

Items 3 and 5 came from reasoning and have no counterexample from the model.

## Options that were rejected

| Question | Rejected | Chosen |
|---|---|---|
| Has a replacement disk rejoined, once the marker is lost? | Search the log for a rejoin entry: the copied log holds those of earlier incarnations | A member that is behind does not advance its stored commit index, so the answer is `commit_index > 0` |
| Does the disk cover the marker? | Compare (term, index) pairs: a leader may replace a suffix with entries of a lower term | Require the exact entry, and lower the marker before a truncating write |
| How are members excluded? | raft-rs learners: each change needs a commit, and cannot express "any 5 of these 7" | The driver counts |

## Two old disks and a reboot

Three replicas are down during two transfers. Then the region loses power, two of the other four get
old disks, and all seven start together. The five that lack the transfers are a quorum, and in 2 of 3
runs of release 0.1.0 they won the election while both current disks were running. The rule was within
its stated bound (`m` = 1), but it threw away evidence that was one round trip away.

| Option | Result |
|---|---|
| Raise `m` to 2 or 3 | A power cut then needs 6 or 7 of 7, for good. Rejected |
| Voters withhold their votes until they know every log | Needs every position in a message, and 0.1.0 has none for it |
| **The candidate's pre-vote needs every voter, for a limited time** | A voter already refuses an older log, so the newest wins. No new message. Chosen |
| Ask the other regions before the election | It would also save the late case. But only a leader has WAN sessions, and a peer's claimed height is no evidence: one region could stop another. Not built |

What the obvious version of the chosen option misses:

1. **A timer from the start of the process expires too early.** Four replicas can wait an hour for a
   fifth. The wait is therefore the age of each unverified *incarnation* that the quorum needs.
2. **With one voter dead, all timers expire together,** and a stale candidate races a running current
   one. So a reachable voter that has not granted blocks for three times the wait. The limit exists
   because it may be unable to win, as behind a one-way partition.
3. **Elections are not enough.** A paused leader, two stale followers and two disks that forgot its
   successor commit without any election. The model finds this in 16 steps. An unverified incarnation
   now counts only in a term whose pre-vote it granted. A leader that loses its proven quorum steps
   down, so the test in which one admitted six rebooted followers now expects an election.
4. **After the timeout, the five can repeat a term that only the late replicas remember.** Different
   entries then have one (term, index), and a late replica would append to its log as if it matched.
   Such an election skips 2^10 to 2^20 terms at random, because the lost history may have skipped too.
5. **raft-rs acknowledges its whole committed prefix without comparing it** when an append starts below
   it, and panics on some conflicts. The driver now compares first. A differing committed entry is a
   conflict only if the leader has committed that index too: a deposed leader can differ legitimately.

**The other regions.** After an election without a proven quorum, writes wait until each region has
advanced its proven height by a head of this leader, or for 10 s. Its height alone shows nothing,
because it may be of the lost chain. A flag in the leader's memory would be lost in a failover, and one
in each rebooted replica would slow a normal failover. So two log entries without a payload delimit the
period; 0.1.0 ignores their contexts. The write is then refused by the alarm, and the leader makes every
queued submission repeat its checks when it orders an alarm.

| Run on 3 x 7 real processes | Result |
|---|---|
| All seven start together, 20 runs | Nothing is lost in any |
| The current disks start after the wait, 1 run | Both transfers are lost, the second spending gets 503, and both late replicas keep their logs |
| One old disk, or no stale replica, 1 run each | Nothing is lost |
| A power cut with 1 to 6 of 7 replicas upgraded from 0.1.0, 4 runs | Writes resume in 0.8 to 2.9 s |

## A recovery quorum

After a power cut, one dead host kept a region of seven down until an operator attested four disks. An acknowledged entry
is on four disks. With `s` silent hosts, `b` disks known to be behind and `u` undetected old disks, an election is safe exactly if
`s + b + u <= 3`, and no timeout changes that. So six of seven costs one tolerated rollback, and is a recorded setting, not the default.

The election is `QuorumRule` with two tolerated rollbacks in place of the wait for all voters. It skips terms like an attested one,
and appends the same `Unconfirmed` mark. The wait for the other regions, the stop of resumed local writes, the global abstention and the
[cancellation fence](cancellation.md#unproven-elections) all follow from that mark, and needed no change. The fence is what keeps a third
old disk from refunding a credited hold.

| Question | Rejected | Chosen |
|---|---|---|
| Who decides that the setting applies? | The candidate alone: it does not know where the others keep their keys, or that a disk is a detected old copy | Each voter sends `RecoveryConsent` before its pre-vote reply. Release 0.3 never does, so it never counts |
| Whose timer? | The candidate's: five hosts wait an hour, and elect just as the sixth and seventh start | Each voter consents after it has run for 10 s |
| How long does the stricter rule last? | The pre-vote: the model loses an entry in 12 steps. The silent leader commits after the pre-vote with two forgotten acknowledgements, while five others vote | The whole term, for votes, commits and reads |
| What does 6 mean after a member change? | Six voters: 6 of 9 would silently tolerate one rollback. Clearing the setting: every replacement of a host would undo it | At least six, and at least two tolerated rollbacks, in each group of a joint configuration |
| Where does a rebooted replica read the setting? | Its executed state alone: the stored commit index lags, so an acknowledged `clear` may not be executed | The strictest of that state and the commands in the rest of its log |
| Does a detected old copy count? | Yes, as in the default path: its record lags by up to 2 s, so it would be a third fault that the replica knows of | No |

A `clear` cannot be made safe against three images from before it. Those and three stale replicas equal a region that never cleared.

**Model.** Five independent members with two rollbacks already have 1.7 million states, so seven were not tried. A member now represents
several replicas that step together: 1 (the first leader), 3 (a candidate and its stale followers), 2 (restored) and 1 (the fourth holder).
Both kinds of election are enabled at every step. This covers one partition of the seven, not all.

| Scope | States | Result |
|---|---|---|
| Two rollbacks; all reboot, or one or both other holders keep running | 79,796 to 152,638 | Safe |
| The same, all reboot, and both candidates campaign twice (run once, 190 s; not in the suite) | 5,548,665 | Safe |
| Three rollbacks, all voters | 84,417 | Safe |
| Three rollbacks that the commit records detect | 163,229 | Safe |
| Three undetected rollbacks | | A loss in 14 steps |

**Randomized, real driver,** 300 seeds. With two undetected rollbacks nothing fails; 153 seeds of seven members used the recovery quorum, and 206 of
nine members with changes of voters. With three, 39 seeds violate safety. Seeds 10,000 to 11,499 gave no failure with two (743 and 1,015 used it), and 208 with three.
My first two versions reached the path in 11 and 8 seeds. I blamed the rate of other faults,
but most saved disks were still the empty ones of the creation, and a member without a commit does not consent.

Eleven planted defects in the driver, and two in the replica, now each fail a scripted test. The missing skip of terms survived at first, because the lost entries
were of a term that the six remembered.

**Simulator,** with `--recovery-quorum`:

| Size | Seeds | Reached the power cut | With two images | Failed |
|---|---|---|---|---|
| 3 x 7 | 700000..700060 | 34 | 12 | 0 |
| 3 x 7, the fixed seeds | 500..520 | 11 | 3 | 0 |
| 1 x 7 | 710000..710200 | 100 | 35 | 0 |
| 1 x 8, member changes | 720000..720040 | 10 | 2 | 0 |

With a third image, the checker reports `Durability`, and the same seed passes without it.

**Left to do:**

- The simulator's power cut is a last phase, on a recovered cluster. The setting is active during the random faults, but no fault there keeps a host
  down on purpose. The phase lacks a simultaneous outage, a drain and a member change in progress. It has run on 320 seeds, not 10,000.
- A region of a local 3 x 7 cluster under 7,600 transfers/s, with its keys on another volume, settled again 12.1 to 13.5 s after the restart of six
  replicas, in three runs. A cut right after `set` once found no stored setting, so `set` now waits for that.
  That time is not measured on separate hosts or at full load, and `bench` and `checks/promises` have no such fault. It is at least 10 s after the
  last start, and up to 20 s with an unreachable region. A replica consents only once it has executed its stored log.
- `waiting_for` still names only the silent voter and `region recover`. It does not say that a recovery quorum is pending, or which replica
  withholds its consent. Only that replica's log warns, and only about its key's directory.
- `recovery-quorum set` only warns if a key is on the data volume, as in every `dev up` cluster, or the region has six voters or fewer. No alert covers that.
- A missing record beside the key is written again at the start, so that replica consents like one that was restored from an image.
- Six hosts that a restore gave up can resume as a second copy of the region after a reboot, where it took seven. No test covers that.
- No test runs the real release 0.3 beside the setting. It is refused before version 4, and the consent is a message of version 4.
- The model has no member changes. Only the randomized and scripted tests cover those.

## A check that waited

A removal listed the replicas that keep up, then waited for a read, and was forwarded to whoever led by
then. On an isolated leader the list was seconds old, and the removal left 3 of 6 voters. Reading the
list last fixes only the first of four windows:

| Between the check and the effect | Fix |
|---|---|
| The read waits | The list is read after it |
| The submission is retried, or forwarded to a new leader | The check runs with each lookup, and the command is never forwarded. The check of a protocol activation moved there too |
| Another member command is ordered first | The leader makes the second repeat its check |
| Replicas fail between the recorded command and its endorsement | The configuration entry waits until the new voters have a majority that keeps up |

The last one also stopped the region in a test. A recorded set cannot be withdrawn, so heads, and with
them cross-region transfers, wait until enough replicas return.

## What the simulator found

It now reboots a region with two restored disks. With the wait removed, 5 of 300 seeds of 1 x 7 commit
two entries at one height, in 50 such reboots.

Sets of 2 or 3 voters had never had a damaged disk together with a power loss, because they then need an
attestation. With an operator who attests, 5 of the first 300 seeds failed. In the one that I traced, a learner's
attestation took effect, but the chain accepts only a voter's key, so it left no record. The replica now
keeps it until its promotion.

Of the next 4,500 seeds, 2100695 and 2200546 (with `--change-members true`) had a transfer in the chain
whose only reply said that nothing was changed. Both duplicate messages. A copy of a
forwarded submission was ordered after a bank's limit had refused the first, as a
[later trace](bugs/bug-097-unexplained-failures.md) confirmed. The leader now decides each submission once. Seeds `2300000..2303000` then
passed, the middle thousand with member changes, with 383 double rollbacks and 4,006 attestations.

## Verification

`cargo test -p zledger-consensus` runs all of this, with 300 seeds and without the largest models.

- **Randomized, real driver:** 1 to 9 members; crashes that drop or tear unsynced writes, rollbacks,
  wipes, power cuts, partitions, loss, duplication, delays of up to 8 election timeouts, false
  disconnect hints and transfers. Seeds 10,000 to 39,999 passed, with 2,116,646 committed entries,
  223,815 leaders, 5,728,671 reads and 146,671 damaged disks that became proven again.
- **Planted defects:** 13, one at a time. The first version of the suite caught 10, and the randomized
  test alone caught 8. It missed the repeated vote, the vote echo, a commit that ignores trust, the
  frozen commit index and a commit of an earlier term's entry. Each now has a scripted test, and all
  13 are caught. Random faults rarely reach interleavings this deep, so the scripts are not redundant.
- **Model (stateright), exhaustive,** with one rollback and terms 1 and 2:

| Members | Scope | States | Result |
|---|---|---|---|
| 2 | Two reboots | 82,662 | Safe |
| 3 | No reboot | 62,091 | Safe |
| 3 | One reboot (`--include-ignored`) | 1,282,637 | Safe |
| 5 | Two candidates, one term each | 461,035 | Safe |
| 5 | The same with two rollbacks, while elections wait for all voters (`--include-ignored`) | 1,679,507 | Safe |
| 3, 3, 5 | Plain Raft; repeated vote; proof by matching log | | Counterexamples |
| 5, 5 | Two rollbacks: the wait expires; only elections wait | | Counterexamples |

## Limits

- A late replica recognises a conflict only below its stored commit index, which lags by one write.
  Above that, a lost entry looks like any uncommitted one.
- A region with an alarm about its own history has no way back to accepting writes.
- More than `m` simultaneous undetected rollbacks can lose entries once the wait has expired. A detected one stays detected across
  a reboot, because the replica stores it ([storage-faults](storage-faults.md)).
- A marker that is restored together with its disk, as in a snapshot of a running VM, is a false proof.
- A group of one cannot detect a rollback without its marker, and with it waits for an attestation.
- Attestation is per disk. With `m = 1`, four of seven resume only when all four are attested.
- The model copies whole logs and omits reads, markers and delayed requests. Only the tests cover those.

## The three records that detect a rollback

A replica compares its log with these records at each start:

| Record | Written | Shows an old copy of the data directory |
|---|---|---|
| The rejoin marker, in `runtime_directory` | Before each acknowledgement | Until the next reboot |
| `commit-index-LEDGER-REGION-INDEX`, beside the signing key | About every 50 ms, and synced every 2 s | Unless the key's directory is rolled back too, or the copy lacks only what the record had not stored |
| `commit-index`, in the data directory | Likewise | No. It shows the loss of the log's end alone |

Keep the key's directory writable and on another volume than the data, and out of the snapshots that you restore. The [status](../docs/operators/disk-faults.md) reports a shared volume, and a write that fails or lasts over 10 s. Neither stops the replica.

A log that ends before the marker or `commit-index` makes the replica behind, and so does a directory of an earlier cluster. If only the record beside the key shows the rollback, `last_damage` says "an older copy". The replica then counts as after any [power loss](../docs/operators/disk-faults.md), but votes only for a log that reaches the recorded entry. So the region resumes by itself if a voter has that entry, and otherwise waits. If a majority's directories are old, it can lose what their records had not stored yet.

To end that wait, stop the replicas, and put the current directories back. If those are gone, [restore the region](../docs/operators/recovery.md). A recovery and `--format new` each reset the record.
