# An independent check of the promises

## Problem

The simulator and the benchmark's checker were written with the ledger, in its language and with its
types. They share its reading of the specification, and their receipts and proofs are verified by
the code that produced them. The independent checker starts from the documents alone: it lists their
promises, records what a client sends and receives under faults, and checks the record. Its author
read no implementation until a check had failed.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Linearizability | A search over orders, which is exponential on a hot account. Bounds from time windows, which accept some wrong balances | Replay the events at their proven positions. One pass then assigns each read its lowest possible position |
| Positions of credits, releases and refunds | The export routes, which are another feature to trust and did not exist yet | One proof for each cross-region transfer, which tests P5 on all of them too |
| Load | A pool of threads, which all end up waiting for the paused replica | Open loop with an 8 s timeout, so that a resumed old leader answers the reads that it buffered |
| Liveness | Fixed windows, which fail on a busy machine | Keep the fault until the progress is seen, for up to 60 s |
| Unit tests | A synthetic record, which needs a second ledger with an encoder and signer | Alter the record of a real run, 0.5 MB compressed |

The cost of exactness is that the checker must be the only client, and that Python limits it to a
few hundred operations per second. Large backlogs are left to `zledger bench`.

The first version modelled a freeze with an unknown outcome as a set of possible statuses. Status
changes then got an id, and that code went. An opening still has none, so an account whose opening
had an unknown outcome is never used.

## Runs

3 x 7 replicas of a dev-profile build, on a 32-core machine that other jobs kept at a load average
of up to 240. Each seed ran on the head of that moment.

| Seed | Faults for | Requests | Kills; restarts | Wiped; restored; corrupted | Result |
|---|---|---|---|---|---|
| 1 | 40 s | 17,592 | 48; 52 | 4; 10; 0 | The finding below |
| 2 | 180 s | 61,696 | 283; 335 | 36; 48; 0 | Pass, after the checker's two errors below were fixed and the same record was checked again |
| 3 | 150 s | 23,635 | 141; 328 | 26; 39; 0 | Pass. Snapshots and interrupted catch-up from here on |
| 4 | 150 s | 28,062 | 140; 249 | 11; 39; 19 | Pass |
| 5 | 240 s | 40,288 | 278; 537 | 38; 58; 48 | Pass |
| 6 | 150 s | 37,732 | 157; 336 | 22; 47; 15 | Pass |
| 7 | 100 s | 40,605 | 151; 279 | 22; 32; 13 | Pass |

No run lost, moved or repeated a write, or returned a wrong balance. Restricted to two cores, the
default run of 3 x 3 passed in 67 s.

Checking seed 2 first took minutes, because each of 1,300 windows scanned the whole record. With a
binary search it takes 33 s.

## What it found

**The auditor rejected a genuine reply.** In the first run, three status reads at a transfer's
destination returned `held` with the receipt of a refusal. That failed `linearizability` and
`receipts`. The status is deliberate: `refunded` means that the money is available again, which the
destination learns later. But no document said so, and `audit verify-receipt` had the same
expectation as the checker, so it reported an honest region's reply as invalid. The verifier now
accepts it, and `docs/banks/api.md` describes a transfer at its destination. The checker allows both
statuses there, and the new `final_statuses` check requires that the two regions never contradict
each other.

**The default runs never took a snapshot.** A passing run's data directories had no snapshot file:
the interval is 4 million transfers. Hundreds of restarts had all replayed from the first block.
`dev up --snapshot-interval` now exists, and the checker sets it to 2,000.

Two failures were the checker's own. It expected the id of a status change in the reply, which has
the account's id; the documents did not say, and now do. And it took a 404 from a region that a
transfer never involved for a lost transfer.

A second review found all three old expectations wrong. The id is still compared exactly, and
`linearizability` still requires the 404 from a region that is not involved. `held` is allowed only
for a refusal, and never after that region said `refunded`. The final reads now also ask
the destination, so one that reported a refusal as `held` forever would fail.

## Feeds, statements, gateways and key rotations

The model already had every event at its proven position, so a feed, a statement and a bank's report
each have one expected value. The extension's author had read the implementation of these features.

| Question | Rejected | Chosen |
|---|---|---|
| A pacs.002 and an import's result have no receipt | A second model for each route | Record each item as the JSON transfer that it must become. Its status joins the linearizability check, and a final read gets its receipt |
| The digest in a payment's reference | Copying the hash from the implementation | Compare references without it. Conflicts differ in their amount |
| A following stream never ends by itself | Recording only complete replies | Break it off after 1.5 s, and check the lines that arrived |
| A statement whose period is not closed | Skipping it | It must be a prefix of the exact one, up to every acknowledged write |

Dev profile, on the shared 32-core machine. Every check passed in every run.

| Seed | Cluster | Requests | Key rotations; leadership transfers | Wall time |
|---|---|---|---|---|
| 1 | 3 x 7, the default | 12,514 | 5; 2 | 81 s |
| 2 | 3 x 7, `--seconds 60` | 26,850 | 13; 8 | 128 s |
| 3 | 3 x 3, the default on two cores | 9,448 | 5; 6 | 77 s |

The faults were found elsewhere: by following the operator's pages under load, and by reading the code
between two features. None of them is within the checker's workload.

| Fault | Fix |
|---|---|
| After `replace-replica`, the removed leader still returned its last head. `backup create` reported success at height 1,196 of about 2,400 | The head needs a ReadIndex |
| An isolated replica gave its blocks to a revoked auditor. The log and proofs for a named checkpoint also skipped the ReadIndex | Every reply with a transfer needs one |
| `backup create --from-disk` compared logs by length, so a deposed leader's could displace acknowledged blocks | Compare the last term first |
| After a restore that lost blocks, a feed cursor pointed at another event, and its bank skipped new ones | The cursor has its block's height and time. Rereading the cursor's event was rejected: each poll would scan a segment |
| The status gave any credential the evidence of an invalid parcel, with other banks' transfers | Only the operator and the auditor get it |
| camt.053 called an interim balance `CLBD` | `ITBD` |
| A repeated import appended to a torn line of `--receipts` | Remove that line first |

## The SDK, administration and a soak

A second list of the promises, made from the documents before reading the checker, had these gaps:
the Python SDK, the operator's commands, revocation, replica replacement, the verifying commands, 429
at the outbox limit, a destination's final status, holds during an outage, and a slow link's flush.

| Question | Rejected | Chosen |
|---|---|---|
| Bounding a soak's record | Rounds with a record each, whose model would have to trust the previous round's totals | One exact record, with a fixed number of operations and statement periods |
| Replicas restart every few seconds, which hides leaks | Samples at the start and end only | One region has no replica fault during the long outage, and samples show the process's age |
| Concurrent settings commands | A second linearizability check | One operator in each region, who resends until it has an outcome |
| A timeout on a busy machine | A longer timeout | Fail at 60 s as before, keep waiting, and report late or never with the load average |

Release builds, 3 x 7 replicas, an outage of 600 s, at load averages of 20 to 110. All 40 checks passed
in both, with no timeout. The first ran before the detour stage existed.

| Seed | Faults for | Requests | Kills; restarts | Wiped; restored; corrupted | Checks took | Checker's memory |
|---|---|---|---|---|---|---|
| 20270108 | 1,800 s | 267,231 | 2,076; 4,029 | 352; 567; 207 | 531 s | 4,696 MiB |
| 31415 | 1,080 s | 231,241 | 1,105; 2,127 | 230; 280; 124 | 282 s | 4,034 MiB |

In the first, the median replica of the region without faults went from 85 to 108 MiB over the outage,
and stayed at 98 file descriptors; in the second, from 85 to 111 MiB and from 94 to 99. Two samples do
not tell a filling cache from a slow leak.

`key_rotations` verifies the whole chain of member sets after each rotation, which is quadratic: about
2 of the first soak's 9 minutes of checks. The default run went from 78 to 93 s, and from 80 to 96 s on
two cores, in one concurrent pair each.

## Release 0.2: clocks, limits and the upgrade

The promises were listed from the documents again, by an author of none of the fixes.
`docs/guarantees.md` has those that the checker now tests. These are left to the cluster tests and the
simulator:

| Document | Promises outside the checker |
|---|---|
| `time.md` | The reset and its statements; a cut-off region that is ahead; the alerts |
| `upgrading.md` | A refused activation names its cause; the old release refuses an activated directory |
| `administration.md` | `max_accounts` is exact; disk and memory limits; unlisted certificates; the last operator |
| `iso20022.md` | Derived ids and placeholders; dates; pacs.009; a report's receipts; the JSON `iso20022` field |
| `importing.md` | Rows without ids are paid once, with or without a label |
| `storage.md` | Current disks that return after the 10 s; quarantine; attestation; failed syncs |
| `backup.md`, `reconciliation.md` | Restores and the abstention after them; the verdicts after an alarm |

### Runs

Dev profile, 3 x 7 unless noted, up to three at once, at load averages of 10 to 510 on 32 cores. Each
ran on the head of that moment. No run lost, moved or repeated a write, or returned a wrong balance,
and none timed out.

| Seed | Mode | Requests | Kills; restarts | Wiped; restored; corrupted | Clock steps | Wall time | Result |
|---|---|---|---|---|---|---|---|
| 1 | Before the extension | 11,387 | 30; 50 | 4; 4; 1 | 0 | 96 s | Pass |
| 1 | Default | 16,231 | 33; 46 | 5; 5; 3 | 47 | 126 s | Pass |
| 1 | Upgrade | 35,728 | 67; 143 | 13; 18; 10 | 71 | 248 s | Finding 2 |
| 1 | 3 x 3, `--rate 20` | 7,015 | 15; 26 | 2; 4; 1 | 9 | 99 s | Finding 1 |
| 1 | The same, after its fix | 7,907 | 15; 26 | 2; 4; 1 | 9 | 124 s | Pass |
| 2 | Default | 21,292 | 33; 54 | 4; 10; 1 | 75 | 116 s | Pass |
| 3 | Default | 20,602 | 40; 74 | 1; 9; 3 | 73 | 100 s | Pass |
| 2 | Upgrade, with the withdrawn fix of finding 2 | 31,527 | 71; 135 | 10; 17; 1 | 68 | 223 s | Pass |
| 3 | Upgrade | 30,371 | 83; 176 | 8; 21; 3 | 33 | 284 s | Pass |
| 4 | 3 x 3 on two shared cores | 10,010 | 15; 28 | 2; 4; 1 | 18 | 172 s | Pass |
| 5 | `--seconds 200` | 34,335 | 102; 145 | 21; 26; 9 | 358 | 293 s | Pass |
| 1 | 3 x 3, `--rate 10` | 6,295 | 15; 26 | 2; 4; 1 | 9 | 124 s | Pass; the unit tests' record |
| 6 | 3 x 3, edited to provoke finding 3 | 10,892 | 18; 29 | 2; 4; 1 | 10 | 94 s | Finding 3 |
| 7 | `--seconds 150` | 39,361 | 140; 210 | 13; 30; 7 | 252 | 248 s | Pass |
| 4 | Upgrade, 3 x 3 | 24,179 | 39; 73 | 3; 7; 1 | 33 | 177 s | Pass |
| 1 | Default | 22,235 | 33; 47 | 5; 8; 4 | 71 | 128 s | Pass |
| 8 | `--seconds 120` | 42,968 | 120; 178 | 16; 30; 14 | 247 | 212 s | Finding 4 |
| 9 | Upgrade | 46,465 | 99; 161 | 12; 32; 7 | 59 | 220 s | Pass |
| 10 | Default, on 11adcb9 | 25,276 | 40; 64 | 5; 15; 3 | 81 | 104 s | Pass |
| 8 | `--seconds 120`, on 11adcb9 | 63,010 | 137; 195 | 21; 37; 17 | 239 | 236 s | Pass |
| 11 | Upgrade, on 11adcb9 | 58,299 | 71; 160 | 10; 25; 8 | 70 | 209 s | Pass |
| 12 | Default, on e68e7c4 | 28,574 | 33; 64 | 1; 9; 3 | 69 | Not timed | Pass |
| 13 | Upgrade, `--rate 100 --seconds 1`, on e68e7c4 | 38,061 | 67; 127 | 10; 14; 4 | 21 | Not timed | Pass |

### Findings

1. **A resend got 429 at a bank's limit. Fixed.** A follower that had been isolated took a recorded
   transfer for a new one. A refusal for a limit now follows a ReadIndex and a second lookup, which
   each refused request pays for; that cost was not measured.
   `resend_to_a_lagging_follower_gets_its_outcome_at_the_limit` failed before the fix.
2. **An upgrade changes closed statements. Documented, not fixed.** 0.2 adds `iso20022` to the JSON
   entries of version 1 payments: 7 violations. Omitting the field passed the checker but failed a
   cluster test, because the CLI builds camt.053 from that JSON and cannot tell a summary from a version
   2 literal. For pulls from before the activation, the comparison now skips that one field. Checkpoint
   documents likewise gained `are_totals_withheld`, whose absence is read as false.
3. **Clocks under a minute ahead win after a region restarts. Documented, not fixed.** With a majority
   25 to 45 s ahead and working links, a restart of all replicas moved ledger time 35 s into the future,
   and periods closed early. The samples of other regions are lost, and a leader waits for them only for
   a lead of over a minute. A lower threshold would hold writes for 5 s after a failover in a long
   outage. The schedule does not contain this case; to get it, restart the whole third region in
   `ClockFaults.run_stages`, with such offsets.
4. **Two successive minorities counted as a majority. Documented, and the schedule changed.** Replicas
   2, 3 and 6 were 23 s ahead, and then at once 1, 3 and 5 were 24 s ahead. A sample counts for 5 s, so
   the leader could see five agreeing clocks, and after a restart it had no other region's sample
   (finding 3). Time moved 23 s ahead. Five clocks within 5 s are no minority, so successive offsets now
   differ by 3 s. The check is unchanged.

### The changes to existing fault tests

Read as the diff from 4ccdb6d to 304cc10.

| Change | Verdict |
|---|---|
| The checker's decoder skipped a payment's UETR, which it had compared | Weaker. Restored |
| `added_bank_works_in_every_region_under_load` waits for a checkpoint in each region, not only `sg` | Sound. `reconcile` now fails for a region without a report. The load, faults and assertions are the same |
| `leader_limits_each_bank_and_alternates_between_them` lifts the peak rate | The assertions are the same, but it no longer tests the default settings |
| `tampering` matches the code `channel_stopped`, not a text that names `sg` | Slightly weaker: the accused region is no longer compared there |
| A leader with six rebooted followers need not keep its term | An intended change. The test asserts both cases, and convergence |
| `bank_cannot_debit_or_learn_about_another_bank` asks as a third bank; `audit watch` fails on an unreachable region | Follow documented changes |
| The simulator attests disks in small regions, and uses a 2 s voter wait in two of three runs | It admits more disk faults than before, but those small regions no longer prove recovery without an operator. New draws change every seed's schedule |
| The global model counts an abstaining region as a holder, and two `sometimes` properties are conditional | Only the new group with a restore is affected |

## Cancellations, detours, installations and the archive

Dev profile at f4c7512, three runs at once. Each round heals and cuts the links while a leader restarts.
Every check passed. "Too late" counts replies, also those about settled and rejected transfers.

| Seed | Cluster; rounds | Requests | Holds | Cancelled | Expired | Too late | Writes that the installed replica answered |
|---|---|---|---|---|---|---|---|
| 101 | 3 x 7; 15 | 72,023 | 6,306 | 1,449 | 608 | 1,345 | 632 |
| 102 | 3 x 7; 15 | 70,817 | 5,964 | 1,414 | 505 | 1,074 | 743 |
| 103 | 3 x 3; 20 | 87,001 | 8,003 | 1,896 | 683 | 1,639 | 1,915 |

The archive's tests on real processes restarted replicas only before the first upload.
`kills_and_corruption_during_archiving_lose_nothing` kills the region when an upload starts, damages the
segment and then the object, and kills it again when the object is restored. In one instrumented run, the
first kill came at 3.3 of 18 MB, and the second after the upload. The test does not assert those moments.

### The changes to fault checks

Reviewed by an author of none of them.

| Change | Verdict |
|---|---|
| 6db0f61: `outage_holds` allows a refund | As strict for holds that may have been sent. A refund needs the hold's own cancellation event. "May have been sent" rests on sampled statuses, but `exactly_once` fails any cancelled hold that is credited |
| f6f4895: the benchmark's checker knows cancellations | As strict. Only an acknowledged cancellation allows that ending, and then requires it. It accepts any "too late", which only `cancellable_holds` judges |
| 9d306f2: the test of a wrong, isolated clock keeps its link connected | The same assertions and faults. The old test did not wait for the autonomous mode either. A cut-off region whose majority is ahead does expire holds early |
| 12b7d19: a destination may not know a cancelled hold | As strict. `linearizability` requires the 404 to precede the refusal, and both cases have a planted violation |
| b0eabdf: `dev tamper --rehash` removes state roots | As strict: the forger is stronger, and the assertions are the same |
| b0eabdf: the tampering tests wait for a state root | Weaker: no test edited a block that no root covers yet. A new test does, and passed 17 of 17 runs |
| 72b450c: the simulator lets a region record version 2 heads before its activation | Weaker than needed: it allowed any head, and any proposal with an old own head. A version 2 head must now follow its own region's activation. 200 new upgrade seeds pass |
| 5f047a5: after the faults, the simulator's retries go to members | As strict for safety, with the same timeout. First attempts still reach removed replicas |
| 008dfc9: the simulator excuses warnings about archived blocks | Broader than needed: from the first outage of the archive to the end of the seed. Left as it is |

## Suspensions

A bank with open holds in both directions is suspended before the last heal of the races, and resumed once
`reconcile --require-final` succeeds. That shows that its holds end, without a further wait. Each region's
operator also suspends a bank briefly during the episodes. The model takes the commands' positions, so
`outcomes` is exact on both sides of each. With seed 201, 127 transfers from a suspended bank and 48 to
one were rejected, 77 incoming holds were refused, and 17 of its holds were released.

## A loss and readmission, from clients' records

The checker's model has one chain per region, so it cannot follow a loss. A throwaway script used its
client instead: 3 x 7, 80 transfers/s in each region on 30 small accounts, with deadlines, cancellations
and refusals. The continuous backup was killed at least 3 s before `sg` lost its disks, to lose more than usual.

It required that no transfer stays held; that both regions agree on each credit; that each balance is the
sum of its settled transfers and listed shortfalls; and that a reply changes only if `sg` gave it above the
base, and for an incoming hold only if that is listed as indeterminate. It checked again after resending
every id of `sg`. No run had a violation, all settled in every direction, and each replay reported one
incident and no finding. `backup readmit` and `restore --whole-region` failed with no approval and with one.

| Links at the loss | Verdict | Transfers | Acknowledged by `sg`, then lost or changed | Incoming outcomes reversed, all listed | Shortfalls | Loss to final reconciliation |
|---|---|---|---|---|---|---|
| Working | Refund | 2,384 | 64 | 0 | 0 | 16.0 s |
| Draining | Deliver | 3,447 | 143 | 0 | 0 | 13.7 s |
| Cut | Refund | 2,985 | 130 | 0 | 0 | 15.0 s |
| Cut from `sg` only | Refund | 2,507 | 104 | 10 | 4 | 14.0 s |
| Draining | Deliver | 5,231 | 279 | 0 | 0 | 21.1 s |
| Cut | Refund | 3,130 | 134 | 0 | 0 | 14.7 s |

The times are from a dev profile on a busy machine, and include the refused commands and a pause of 3 s.
The last three runs had larger amounts. A resend is judged anew: 22 to 151 ended otherwise than at first.

Reading the rebuild found no way to pay an ordinary transfer twice. It does not restore rejections, so a
rule that relies on a recorded rejection breaks. That affects any design in which the n-th return or attempt
has an id that follows from n: if the first was rejected and the second credited, the first id is free after a
readmission, and a resend pays again. Also, a peer reopens its channel on its own approval. Only the
lost region's `backup readmit` requires the others.

## Returns, listings, the CLI, the archive and losses

A third list of the promises, made from the documents, had these gaps.

| Gap | Rejected | Chosen |
|---|---|---|
| Returns and attempts have derived ids, which a client without a reply does not know | A second model for them | Read them at the end, and treat each as an ordinary transfer. Three checks add the links |
| The CLI's writes, and the SDK's cancellations, returns and messages | Checks of their own | Record each run as the exchange that its result claims, so every existing check applies |
| An archived object has 16 MiB, and a run writes a few | Enough recorded transfers, which Python cannot check in time | A bank without accounts pads the log with rejections, which change no balance |
| The model has one chain in each region | Teaching it every exception of a rebuild | A run of its own, `--losses`, whose checks read the banks' final feeds. It replaces the throwaway script above |
| Graceful stops; a replica restored from a backup; deadlines while ledger time is paused | | Two episodes, and the check `deadlines` |

Still outside the checker: tampering, time resets, `max_accounts`, account imports, labelled files, pacs.009,
business dates, the SDK's listings, full disks, and a readmission without one region's approval.

### Findings

| Finding | Found by | Result |
|---|---|---|
| After a readmission, `audit replay` accused an honest region of excessive returns. The rebuild repeats all lost holds before the refund that had made room for them | `--losses`, in 3 of 5 runs that reached the replay | Fixed in the product |
| `reconcile --require-final --timeout 90` gave up after about 7 s, when checkpoints paused for 4 s | `--losses` | Fixed in the product |
| The runbook had banks resend everything above the base, also rejected and cancelled transfers that they had since paid under a new id | Reading | The runbook now names only settled and held ones |
| A payment with today's local date and no offset got a final `DT04` in Singapore's morning | Reading a warning | Fixed in the product |
| A pacs.004 without an original was `PDNG`, although nothing was on its way | Reading a warning | Fixed in the product |
| A transfer could settle after its deadline while ledger time was paused | Reading a caveat | Fixed in the product |
| That fix judged by the receiving replica's clock samples. Half a second after the clocks were corrected, a follower accepted a transfer 3.9 s past its deadline, and the leader still gave its block the paused time | `deadlines`, seed 306 | Fixed in the product: the leader decides. In 8 pauses of a focused script, 64 of 5,135 overdue transfers settled before, and 0 of 2,886 after |
| With a detour turned off, a proof's event crossed the third region in plain form | Reading a caveat | Fixed in the product |
| `checks/iso20022/run` passed without its samples, `checks/upgrade/run` ran one of its two tests, and a test filter without a match or a failed `cargo tree` passed | Reading the scripts | Each now fails, and both tests run |

Three caveats stay as documented limits: clocks under a minute ahead win after a region restarts; a power cut's
wait for current disks ends after 10 s; and a proof of `held` does not exclude a cancellation.

The checker was wrong four times. A bank's listing also has what it sent from another region; suspensions are in
the trail's `directory` kind; a backup vouches only for replies before its own loss; and a resent return can get
another number. One check was relaxed: 0.2 changes the layout of a camt.053 on purpose, so across an upgrade a closed
one is compared by its balances and entries.

### Runs

Dev profile, up to four at once, at load averages of 20 to 210 on 32 cores, each on the head of that moment.

| Seed | Mode | Requests | Kills; restarts | Result |
|---|---|---|---|---|
| 301 | `--seconds 100` | 50,523 | 87; 132 | Pass |
| 2 | 3 x 3, `--archive` | 29,572 | 16; 56 | Pass |
| 1 | 3 x 3, `--losses 10` | 84,216 | 30; 36 | The first two findings |
| 302 | `--archive --seconds 300` | 46,537 | 81; 230 | Only the checker's two errors about listings |
| 303 | `--soak --seconds 600 --archive` | 67,898 | 191; 362 | Pass |
| 11 | 3 x 3, `--losses 20`, after the fixes | 202,047 | 63; 80 | Pass, with 62 listed shortfalls |
| 304 | Upgrade, 3 x 3 | 28,805 | 38; 92 | Pass, once the camt.053's layout was excepted |
| 305 | Default | 34,334 | 37; 58 | Pass |
| 1 | Default on two shared cores, 3 x 3 | 23,025 | 17; 35 | Pass, in 415 s |
| 12 | `--losses 10` | 137,217 | 73; 80 | Pass, with 27 listed shortfalls |
| 306 | `--archive --seconds 240 --race-rounds 8` | 61,635 | 129; 222 | One violation of `deadlines` |
| 307 | Default, after that fix | 36,319 | 39; 58 | Pass |
| 13 | 3 x 3, `--losses 10`, on b2cb8cb | 88,092 | 33; 40 | Pass |
| 308 | Upgrade, 3 x 3, on b2cb8cb | 36,308 | 26; 81 | Pass |

## The release check

A model that wrote none of the product repeated the check after baba8c7, the last change to the channels. Every run but a
`--losses` includes cancellation races, returns, listings and clock steps. Up to three ran at once, at load averages of
8 to 167 on 32 cores, with 3 x 7 replicas unless noted.

| Seed | Build | Mode | Requests | Kills; restarts | Result |
|---|---|---|---|---|---|
| 9101 | f5db3bc, release | `--soak --seconds 1800` | 306,454 | 1,701; 2,592 | Pass |
| 9102 | The same | `--race-rounds 15` | 40,311 | 39; 74 | Pass |
| 9103 | The same | `--archive --seconds 240 --race-rounds 8` | 0 | 0; 0 | The cluster did not start within 120 s |
| 9103 | The same | The same | 134,938 | 195; 405 | Pass |
| 9104 | The same | Upgrade | 78,434 | 72; 166 | Pass |
| 9105 | The same | `--losses 10` | 153,225 | 73; 80 | Pass |
| 9106 | f5db3bc, dev | `--seconds 240` | 110,448 | 224; 420 | Pass |
| 9107 | 25c6ecc, dev | `--race-rounds 6` | 67,071 | 39; 68 | Pass |
| 9108 | The same | 3 x 3, `--losses 10` | 188,263 | 33; 40 | One [error of the checker](check-reviews.md#a-lost-return-in-the-promise-check). The same record passes after its fix |
| 9109 | fe79982, dev | Default | 52,727 | 39; 63 | Pass |
| 9110 | The same | `--losses 6` | 110,106 | 45; 48 | Pass |

The soak also had 201 wiped, 433 restored and 129 corrupted disks, and 2,519 clock steps. Over its outage, the median replica
of the region without faults went from 105 to 137 MiB, and from 105 to 108 file descriptors.

The failed start was at a load average of 167. All three regions kept electing leaders for 100 s, and served only as the
timeout ended. One follower learned of its leader after 195 ms. The probable cause, which was not reproduced, is in `dev up`: one
thread runs every peer proxy and, until the cluster serves, a TLS handshake with each replica every 50 ms.

### Caveats

Every page for banks, operators and auditors was read again, with all of `--help`.

| Caveat | Result |
|---|---|
| A proof of `held` does not exclude a cancellation | A wrong result: `verify-proof` printed `held` for a refunded transfer, also for the destination's honest proof. The verifier now reports `may_be_cancelled`. An exact answer needs a new format of heads |
| A bank can decode sums from the heads in its proofs | A leak under default settings. **Not fixed**, because it also needs a [new format](monitoring.md) |
| Deadlines are judged wrongly if a majority's clocks agree on a wrong time, or two minorities' do within 5 s | The fault model listed any jump of a clock as harmless. It now states this assumption, and the product is unchanged |
| The runbook said that an undecidable deadline stops all cross-region settlement | Outdated by baba8c7, and corrected. A new test on real processes fails without that commit |

No step of `.ci/run` or `checks/*/run` passes by skipping. The Rust tests that no step runs are the larger models, longer
simulations, measurements and the writer of fixtures.

## The checker can fail

Besides the planted records, three throwaway builds ran on 3 x 3, two of them with seed 1.

| Defect | Result |
|---|---|
| Status, remote and checkpoint reads skip ReadIndex | 6 violations of `linearizability`, 4 of `final_statuses` and 3 of `checkpoint_monotonicity` in 5,554 requests |
| The rejoin marker is in the data directory, so it is restored with the disk | 67 writes and 10 reads answered without a majority, 4 positions with two events, 19 contradicted headers, and a `fork` alarm |
| The SDK raises `UnavailableError` after an attempt that may have applied, and omits `min_checkpoint` (seed 5) | 41 violations of `refused_writes` and 62 of `client_monotonicity` |

The second run could not complete, so the model lacked most credits and reported thousands of false
violations that buried the real ones. Checks that need the model are now `unknown` in that case.

## Limits

- SIGKILL keeps the page cache, so a missing fsync is invisible; see [power-loss.md](power-loss.md).
- A status read's position is bounded above only by when later transfers were first sent. A credit or
  release that is visible before it commits would pass, unless it is then lost or moved.
- Outside a soak, outages last seconds, and the 30 s flush of an autonomous link is not targeted.
- While a minority is down, `progress` requires only settled transfers and local reads. It does not
  see that remote reads depend on the three mirror holders.
- A seed fixes the random choices but not the timing, so a failure is investigated from its record.

## The recorded-history checker at protocol version 3

[check-promises-version-3.diff](check-promises-version-3.diff) teaches the external `check_promises.py` the new
formats. Independent tests wrote it. On commit e916f39, two histories with 580,000 operations passed all 30
checks, and all 54 planted violations were detected.

## A transfer to a starved replica aborted a soak

A soak (seed 9110, on an overloaded machine) aborted at 1,180 s, and the message was lost in a nested exception group.
The target of `transfer-leadership` had restarted 1.6 s earlier and had replayed 10,000 blocks. It led for 25 ms, and
handed over with the cause `Starved`, the only such handover of the run. The command fails after 10 s unless one of its
polls sees the target lead. A follower that was stopped for 25 of every 29 ms reproduced the handover, but the command still
saw it lead. With the command paused too, it failed with `after 10s, the leader of va is Some(0)`, and a retry succeeded.

The checker now retries that error at most twice, each time only if the target has logged a new `Starved` handover.
Accepting the failure without a retry would skip the resends that a wiped replica must answer as the leader.

Two points remain open. The log does not show whether the replica lacked CPU time or its replay delayed its polls, since
the meter counts both. And a new leader compares itself only with the followers that have reported in its term, which may be one.
