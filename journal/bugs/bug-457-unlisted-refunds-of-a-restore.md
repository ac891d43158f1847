# Bug 457: a restore refunded an outage's backlog, and listed none of it

**Found by** a model that read the fix of [bug 318](bug-318-cancelled-hold-credited-after-restore.md). It repeats [bug 323](bug-323-unlisted-refunds-of-readmission.md) for `region recover`.

**Cause.** The gateway refunds the holds later, once each destination has confirmed a head. The command's report knew nothing of them.

| Option | Verdict |
|---|---|
| List the open holds through the API after the start | It races with the refunds, waits for the listing index, and does not show which holds are unsent |
| List them in `backup restore` | The base can come from a surviving disk instead |
| **Ask the sealed source for the holds that are unsent at the base** | Chosen. That state cannot change, and the file exists before anything is refunded |

**Fix.** Between the seal and the start, the command reads those holds in pages, and writes them in the format of a readmission's list. The file's name has the epoch, so a second recovery
does not overwrite it. A failure is a warning, and `refunded_count` is then null: a replica of 0.4.0 or a full disk at the operator must not keep a region down.

**Test.** `cancellations::recovery_lists_exactly_the_holds_that_it_refunds`.

**Cost.** One request for each other region and each 65,536 holds, during which the region is still down. Each executes the uncommitted end of the log again. The list is kept in memory.
