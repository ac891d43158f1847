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
votes, commits, read confirmations and check-quorum, so a leader whose followers all rebooted admits
them without a special case.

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

## Verification

`cargo test -p zledger-consensus` runs all of this, with 300 seeds and without the largest model.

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
| 3, 3, 5 | Plain Raft; repeated vote; proof by matching log | | Counterexamples |

## Limits

- More than `m` simultaneous undetected rollbacks can lose entries. A detected one stays detected across
  a reboot, because the replica stores it ([storage-faults](storage-faults.md)).
- A marker that is restored together with its disk, as in a snapshot of a running VM, is a false proof.
- A group of one cannot detect a rollback without its marker, and with it waits for an attestation.
- Attestation is per disk. With `m = 1`, four of seven resume only when all four are attested.
- The model copies whole logs and omits reads, markers and delayed requests. Only the tests cover those.
