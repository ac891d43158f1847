# A repeated restore lost settled transfers

**Found by** an independent test of the operator's procedures.

**Symptom.** One host was restored, the next refused because its log was newer, and the operator went
back to step 2 as the guide says. Every command then exited with 0, and 20 settled transfers were gone.

**Cause.** Logs were ranked as in an election, by their last term. A restore's entry has a term above
2^44 without any election, so the restored host's log outranked the current disk, which then added 0
blocks.

**Fix.** `backup/src/surviving_log.rs` compares every intact block of a host with the backup, and both
`create --from-disk` and `restore --whole-region` act on that one result. A term supersedes a block only
if no restore lies between them and the block is not known to be committed. A restore's entry at the end
of a log is ignored. Two more sequences lost blocks in the same way, and were reproduced:

- A restore without `--whole-region`, or an interrupted one, had moved the newest log aside, where
  nothing looked for it. The comparison now includes every `NAME.before-TIME`. An accepted loss renames
  the directory to `NAME.discarded-TIME`, or it would block every later restore.
- A clearance with `--accept-rollback` stayed valid for an hour, also for blocks that the restored
  region had written since. It now covers only blocks from before the check.

Recording each disk's position in the clearance was rejected: it helps only for the disks that the
operator remembered.

**Test.** `backup::surviving_disks` in the cluster suite, and `surviving_log::tests`.

**Cost.** Steps 2 and 4 read the whole of each log on the host, and the backup once more for each.
