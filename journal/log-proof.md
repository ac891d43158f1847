# A log is proven before it is used

## Problem

Bugs 312 to 316, 324 and 367 have one cause. A recovery or a readmission took a log for the region's chain if its height, counts and
sums fitted. Equal amounts are common, and after a readmission equal heights are too. Some comparisons were skipped when they could not be
made, and some ran only after the approval, which cannot be undone.

## Design

| Part of the log | Proof |
|---|---|
| Its epoch | The readmissions in each peer's highest head, and for a recovery the last approved request (`log_proof.rs`) |
| Up to the last head that a peer has | That head's root |
| Above it | Each hold and each outcome that a peer has applied, by content |
| Its checkpoints | The root of their tree, at the lower of the two numbers |
| Blocks from a disk that it did not know to be committed | None exists. A readmission omits them once a peer shows that the chain went on |

`request-readmission` and `readmit` run the same plan, so no check can be added to one alone. `restore` has no credential, and compares
its rebuild with the request in its directory. `region recover` is the last step before the log serves, and repeats the first two rows.

## Options

| Question | Option | Verdict |
|---|---|---|
| Uncommitted blocks of a disk | Never copy them | Rejected. A follower learns of a commit late, so its last block is often acknowledged, and may have no other copy |
| | Keep them unless their holds contradict a peer | Rejected. A replaced local transfer passes, spends a balance that a credited hold needs, and becomes a shortfall |
| | Refuse, and name `--last-height` | Rejected. That copies the whole history again, from a disk that may fail meanwhile |
| | **Omit them if a peer has seen a head above the backup** | Chosen. The disk is then known to be stale, and the banks resend from the base anyway |
| Unexecuted blocks in a recovery | Refuse any head among them | Rejected. That is the ordinary case after a power cut, and with `backup follow` |
| | Have `restore` store their roots | Rejected. It misses a surviving disk |
| | **Execute them on a copy of the state** | Chosen. It goes only one block beyond the highest tree that is asked for |
| Different rebuilds on the hosts | Order them by time | Rejected. The newest may be on no host, and a silent choice hides the mistake |
| | **Commit the rebuild at the restore** | Chosen. The existing check of conflicting commits refuses the mix. The simulator had always restored that way |
| Checks before the approval | Repeat selected checks | What 0.4 did. Three were missing |
| | **Plan from a preview of the evidence** | Chosen. The peer states its cursors once a certified head has them. They can still move, so `readmit` plans again |
| Batches that a peer's rebuild has merged | Make that rebuild keep the boundaries | Rejected. It changes the evidence's format, and helps no ledger that already has such a rebuild |
| | **Any partition with the original count** | Chosen. The peer's cursor is a count, and it verifies no batch below it |
| A rewritten source of a backup | Execute the blocks while following | Rejected. It needs a replica's memory |
| | **Compare the replica's tree of headers** | Chosen. It needs no new format |

## Cost: a readmission can leave out blocks that a disk holds

The exception to P1 in `docs/guarantees.md` starts after the request's base height. In 0.4.0 it started after the backup. The two differ if the backup was
extended with `--from-disk`, and a peer has seen a head above its end. The base is then the last block that the disk knew to be committed.

A follower learns of a commit late, so the blocks above that one may have been acknowledged. Their writes are lost unless another region has applied them,
although the backup has them, and the banks must resend from the base. No measurement says how many blocks that is.

The gain is that a deposed leader's blocks no longer replace committed ones, which had paid a transfer twice ([bug 312](bugs/bug-312-uncommitted-block-in-readmission.md)).
The disk cannot tell the two kinds apart, and a peer's head above its end has no root for its heights.

## Limits

- If no peer has seen a later head, a deposed leader's last block cannot be told from an acknowledged one, and is kept.
- If all hosts have the same replaced plan of the approved request, it runs. The peers record the request, and not the verdict.
- `--skip-region` skips these comparisons with that region.

## The simulated operator

In half of the seeds with a loss, the operator first requests from up to four other logs: any prefix of the lost chain, such a prefix with a
replaced hold, or a chain that an earlier readmission retired. The model knows what each peer has applied, and compares every accepted plan
with that. A prefix must be accepted unless the manual lists its refusal. After the approval, the operator restores hosts without the rebuild,
with a superseded one or with a mix, and runs `region recover` with every option. A seal is then a violation.

Only the right backup is ever approved, because the model can roll back only to a state that it has saved. The commands' files, such as the
manifest and the stored plan, are outside the simulator, and have process tests.
