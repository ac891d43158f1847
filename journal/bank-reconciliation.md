# Reconciliation by bank

## Problem

The report came from the latest checkpoint, whose heads count only by region pair and currency. It
had no bank, no oldest hold and no refund reason. A region that is cut off gets no new checkpoint,
so the report showed none of the holds that a treasurer needs to see.

## Where the figures come from

Only the last option was built; the others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Each bank's counters in the head | Heads are in every proof, so every bank would read every other's volumes. A hash of them would cost hashing at each seal, and still be stale in an outage |
| Counters as of the checkpoint's height | Needs a copy for every sealed height that a later checkpoint may name, which is unbounded during an outage |
| Combine the source's and the destination's counters | Needs calls between regions, which fail exactly when the report matters, and a second update for each credit |
| The source's own counters, read linearizably | Chosen. Needs no other region, and `open` equals the accounts' `held` |

The cost: a credit counts as `open` until its confirmation arrives, and the bank rows are not signed
figures. The reply therefore says whether its checkpoint covers every event that they count, and can
wait for one that does.

## The oldest open hold of a bank

The channel's cursor gives the oldest hold of all banks. A quiet bank's oldest can be 39 million
holds further on, and a list for each bank would grow with the backlog. Each row instead keeps at
most 512 spans of sequence numbers, which double in width when they run out. A report reads the
outbox from the start of the first open span. Releases do not touch the spans.

Merging neighbouring spans in pairs was the first idea. It can join two holds that are 30 million
apart, so spans are merged by width.

## Measurements

Release builds, on a 32-core machine with a load average near 35.

`measure_bank_report`, with 39 million open holds of 14 banks and the outbox in memory:

| | Before the drain | At 8 points in its first million |
|---|---|---|
| On the executor | 7 µs | 25 to 38 µs |
| Whole report | 0.16 ms | 0.17 to 1.0 ms |

The snapshot's summary, which has all spans, was 38,930 bytes.

`measure_replay` could not resolve the counters' cost on that machine. In three alternating runs, a
release took 228 to 294 ns without them and 202 to 270 ns with them, and a hold 438 to 679 ns and
580 to 741 ns. A credit, whose code is the same in both, varied from 356 to 559 ns.

## What "All equations hold" means

After a rewritten history, 0.1.0 printed that sentence and exited with 0: checkpoints keep a stopped
region's last honest head, or leave the region out, so they still balance. It did the same when the
only region with a bank's rows gave no report.

Reading the alarms is not enough, because the command can run before the regions have had contact. So
it first waits for a checkpoint with a head of each region that is as high and as late as its report,
and reads the alarms of all replicas afterwards. That raised its time on an idle 3 x 3 cluster from
58-75 ms to 2.92-2.97 s, in three alternating runs. A fixed wait of 4 s left too little margin, so
the wait now ends only when the missing heads stop advancing, or at `--timeout`.

Failing for a region that is cut off was rejected: banks are told to run the command during an outage,
and its rows are exact then. The verdict says "Provisional" instead. A rollback is still found without
contact, for as long as the region is below a head in another region's checkpoint. An edit of the same
height is not.

## The exit status of a provisional result

`reconcile` exited with 0 while a region's history was unchecked, so a script could close an outage on a
rolled-back region. It now fails. Always failing would leave a bank no way to read its figures in an outage
from a script, and `--require-final` cannot be the default, because some holds are always open under
traffic. So `--allow-provisional` is the caller's statement.

## Both sides, for any period

The receiving bank had no figures, the sender's were cumulative, and `--require-final` asked for a
moment without open holds, which live traffic never has.

**What a period selects.** Booking times differ between the sides: a credit is booked hours after its
hold. So both select by the hold's time. The destination knows only each parcel's time, and a parcel
that stays open in an outage could span all of it on a quiet channel. The first design therefore
closed a parcel at each second's end, which made about 225 holds at the reference load instead of 256. It
did so at version 2, which changed released hashes, and was dropped: from version 3 a parcel has the time of
each hold (`bug-037`). Closing by the minute would cost nothing, but a period that ends within a minute would
then not match the sender's statement. Passing sequence numbers from the source's report to the destination's was
rejected: they reveal the channel's volume, and the destination could not answer alone. For the history
of versions 1 and 2, the source repeats the old parcel boundaries from its blocks, so that the sides still agree.

**Where the figures come from.** Only the last option was built.

| Option | Verdict |
|---|---|
| Counters by pair of banks in the state machine | A map update for each credit in the drain, no periods, and no figures for old history |
| A scan of the period's blocks | A day at peak rate takes most of a minute |
| The sum of every activity segment's figures | About 600 rows for each 1,000 events |
| A cumulative table every 65,000 events, built by the activity indexer | Chosen. Channels are ordered, so each bound costs a binary search and the blocks of one table |

Cancellations are not ordered by hold. Each table lists those since the previous one, and a bound within
an outage reads that outage's tables.

**Who sees what.** A receiver gets only what it was credited. With periods of one second, anything more
would show it single payments that were refused or cancelled, which its feed does not.

**Holds that a stopped channel skips.** The report took every hold below the last resolution as ended, so a
skipped hold counted as credited and its channel as final. The index now records the gaps between resolutions.
The view has the same ranges, but can be older than the index. Each gap in a period costs two more bounds.

**`--require-final` without a period** checked only the banks' open counts, so with a cancelled hold on a cut link
it printed "Not final" and exited with 0. It now also needs the proof. Replicas of 0.3 report no flows and cancel
nothing, so there the open counts are the proof.

## Finality beside skipped and cancelled holds

The flow report took the end of the last resolution as its cursor, and so assumed resolutions without gaps. A hold that a stopped channel skips
was counted as credited, and the channel as final, beside a bank table that listed it as open. The index now records the gaps. Each skipped range
in a period costs a report two more bounds, which is not measured with many ranges.

Without a period, `reconcile --require-final` looked only at the open counts, so it printed "Not final" and exited with 0: a cancelled hold is not open
at its source, but its destination has yet to refuse it. It now always needs the proof. Replicas of 0.3 have no flows and cancel nothing, so there
the open counts and the checkpoint are the proof.

## One decision of finality

`--region R --require-final --to T` printed a proof and exited with 0 while the source still held a transfer that R had refused. The printed line,
`is_final` and the exit code each had their own conditions, and the two earlier fixes had each added one to the exit code alone. The evidence was
incomplete too: R has one side of each channel, and neither side implies the other. A decided transfer can still be held, and a cancelled hold can
still be undecided. Applying the other regions' open counts to a period would have been a third patch, and would never pass under traffic.

The command now reads both sides of each of R's channels, and `conclude` derives all three results from one decision, which a table tests for every
combination of options. The cost: `--region` sends each other region two more requests, which can each wait 4 s for a checkpoint.
