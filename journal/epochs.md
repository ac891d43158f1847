# Epochs

## Problem

Release 0.3 had three ways to restart a region without a quorum: an attestation on each host, `backup check` with `restore --whole-region`
on each host, and `resume-local-writes`. Each was a special case of an ordinary election. A restored log outranked every other by its term
without having won an election, so restored and unrestored replicas had to compare logs, probe ports and report commits to each other. About
25 bugs were in that code, and each fix added a message or a wait. A restore without a surviving commit index lost blocks and printed `not checked`.

## Design

An epoch is a new Raft group whose first log is an old member's. `zledger region recover` runs over the API:

1. It reads a report from every replica, and checks them. A refusal has changed nothing.
2. It seals them. A sealed replica durably leaves its epoch, so its log is final, and a sealed majority stops the old epoch.
3. It repeats the checks, selects the newest log, and starts the replicas. They have promised nothing in the new epoch, so they are proven
   whatever their disks lost. They vote only for a log that reaches the base. That is the one rule that elections gain.

A backup takes part as a replica that was restored from it, so `backup restore` has one mode. The recovery is lossless if the intact disks
intersect every majority. Otherwise the operator must repeat the base's height, and the first block records the possible loss.

| Question | Rejected | Chosen |
|---|---|---|
| Where does the command run? | On each host, with files between them: three steps on four to seven hosts, and no comparison of their logs | On the operator's client. The cost is that an operator's credential suffices, where an attestation took a shell on the host. A replica with an empty or old log checks it against that log |
| One phase or two? | One, with the choice left to the election. Between the report and the start, a leader that the operator cannot reach can commit with one forgotten and one new acknowledgement. With a comparison at the start instead, the epoch can start on just the replicas that are behind | Seal, then start |
| How do messages carry the epoch? | A new envelope: four senders, and every accessor of a message | The tag that already tells two clusters apart has the epoch's id |
| Are the term ranges kept? | Terms from 1 in each epoch: backups, the commit index beside the key and the sessions between regions all order by term, and the logs of 0.1 to 0.3 need the boundary to execute | An epoch's id is its first term, at a random offset in its range. No election reads the range |
| What does the chain record? | A new control of version 4: no record before the activation, and a change of every verifier | `RecordAttestation`, signed by the epoch's first leader |
| When does another host join? | At the first message: in an even group it could be elected with a given-up log | Once the first block is committed, as a replica that is behind |
| Which of two epochs is later? | The higher number: one host of an epoch 2 that a second recovery knew nothing of would pull the running epoch 1 into its own | The number and the operator's time must both agree |

A start erases the evidence that a disk was behind. So an interrupted recovery passes on its base and its possible loss, or the next one
would find a majority of intact disks. The model refutes the protocol without either.

## Wrong guesses

- I expected the model to refute a protocol without the seal. With three members it does not: the voters' own comparison of logs covers
  it. The loss takes five, which have too many states, so a test replays that path in the model.
- The first model let a seal be delivered twice, and found a loss: a wiped replica is sealed and started again by the same recovery, and
  then counts as proven. The coordinator sends each step once, and a start is bound to the process that was sealed.
- The first selection took the newest log of any member. The randomized test with changes of voters then stalled, because only a member
  that is no voter had the base.
- A replica that starts an epoch in place had its execution confirmed long before, and reported itself ready before the first block.
- The check for a majority of keys read only the newest member set, and so missed a voter whose removal was pending. A backup of two voters that ended there
  could not be recovered (seed 13202084 with `--size 3x1 --lose-regions true`).

## A seal that is lost during the recovery

The model's larger bounds were in an ignored test that CI did not run. Both of its cases failed.

With two lost disks, member 2 is sealed and reports an intact log, loses its disk, rejoins the old leader, and helps it to commit. The leader
then loses its disk too, and only then gets its seal. Two reports look intact, so the epoch declared no loss. On real hosts, both disks
would have to be replaced while one request is in flight.

| Option | Verdict |
|---|---|
| Read every report again after the last seal | Rejected by reasoning: with five members, the seal can be lost after that |
| Require every sealed replica to start | It only changes the exit code. A majority that has started runs anyway |
| **Start the intact replicas first, and the others only if those exclude a loss** | Chosen. A start is bound to the sealed process, so it confirms the report. It costs one round trip, and only beside a replaced disk |

The second failure was the model's own: it ordered epochs by number, and so took a declared loss for an undeclared one when a lost disk made
two numbers equal. It now orders them by id.

## The wait for the other regions

After a recovery or an unproven election, writes waited until each peer's gateway had verified a new head. A deposed gateway does that
without knowing of the lost head that its successor recorded, as in [a cancellation](cancellation.md#a-confirmation-by-a-deposed-leader).
From version 4 the wait needs the peer's committed record too. Release 0.3 reports none, so before that the fault model states it.

## Checks

| Model, three members | States | Result |
|---|---|---|
| One recovery at any time, one lost disk, two entries | 141,474 | Safe |
| Two recoveries, either interrupted at any step | 537,580 | Safe |
| One recovery, two lost disks, three entries | 8,759,758 | Safe, in 215 s of CPU time and 3 GB |
| Two recoveries at any time | 1,817,719 | Safe, in 35 s |
| Without the minimum log, the separation, the join as behind, or either inheritance | | Counterexamples |

Seeds 0..300 and 13300000..13301000 passed. A local 3 x 7 cluster under 7,600 transfers/s lost the power of one region four times, with the leader and one or two other hosts dead. Twice,
two commands ran concurrently. Each command that succeeded ended 3 to 9 s after the restart, and each of 1,152,907 transfers settled once.

## Limits

- Member sets still roll back with the log. A region whose keys were all rotated after its last backup cannot be recovered, and a majority
  of a lost set can run as a second copy [while it cannot reach the epoch](bugs/bug-317-lost-member-set-paid-again.md).
- Heads, receipts and clients do not carry the epoch, and a readmission numbers its own.
- A head of another region is compared by its root only if the selected replica has executed that far. Above its stored commit index, only
  the height is compared, and a difference leads to an alarm after the start.
- If no disk knew the last change of members to be committed, the recovery needs a majority of the former voters too.
- A replica that starts an epoch with an empty disk is proven, so it copies the log instead of installing a snapshot.
- The refusal of a log that ends inside the blocks of a readmission has only a unit test.
- An export has the statement as an event, but `audit replay` does not list it as an incident.

## A second recovery before the absent hosts have caught up

Seed 13500245 never accepted a write again. One of three voters missed a recovery. The power then failed, a second disk was wiped, and the first
host returned and joined the epoch as behind. One disk of three counted as intact, so the command demanded `--accept-loss-above`, as the manual says.
The simulated operator passed that only after a restore. The product was right to ask: a join overwrites the disk's origin, so nothing shows any more that the log is complete.

| Option | Result |
|---|---|
| Count such a host as a lost disk in the fault budget | Rejected: no seed would reach the situation again |
| Let the operator accept every demand | Rejected: it would hide a command that declares a loss without cause |
| Accept it only if late joins explain the demand and the command lists no lost commit, and do not tell the checker | Chosen. `scripts/second_recovery.rs` timed out before, and now shows that nothing is lost with 3 and 5 voters |
| Store that the disk was intact at the join, and count it in a recovery | Built later, in place of the third option: [bug 348](bugs/bug-348-loss-recorded-without-cause.md) |

Seeds 14001221, 14001275 and 14002931 had the same cause. Two others recovered a region that had never had a leader (`scripts/initial_recovery.rs`):

- In 14002569, two new disks had not heard from every voter, and so counted as behind. The operator now accepts the loss above height 0 too.
- In 14002513, the recovered region abstained while another was isolated, as the manual says. The checker still expected checkpoints: it ignored
  recoveries before the first payload, which the product does only for elections. The product's rule stays, because an empty base can follow
  the loss of every disk, and so of a vote.

In 14003720, the base ended with two uncommitted entries that only one log had, and that log was then corrupted. The next recovery cannot tell them
from committed ones, so it rightly asks too. That made three exceptions in the simulated operator. One rule for all, "accept until every voter has been ready in the
last epoch", would be shorter, but would no longer catch an interrupted recovery that declares a loss without cause.

Left to do: a permanent fault can retire voters while others have joined late and are still behind. The operator then waits for the retired hosts, and the
run would time out. No seed has shown that; `retire_minority` should count those voters as behind.

## A loss that was reported without cause

In seed 14004803, the power failed just after a new region had committed its first block with a time. Two hosts had recorded that block beside their
keys, with the cluster's creation time. The selected log had it too, but its replica did not know it as committed, and so reported no creation time. The comparison
took that for another cluster, listed "the log has other blocks up to there", and demanded `--accept-loss-above`. The replica now reports the time of the
first block in its log that has one. Treating an unknown time as equal was rejected: an unrelated log without a time can have the same term at that index.

Left to do: a behind replica whose log ends below its epoch's base says that "this host has recorded" that index (`RejoinWait::RecordedCommit`), which is the wrong cause.

## A needless recovery in the simulator

In seed 14005739, the simulated operator recovered a region of two voters during its leader's restart, because a host had a damaged disk. The region then
stopped its resumed local writes, as after every recovery, and the checker expected no stop. That step now waits for the election without the operator.
