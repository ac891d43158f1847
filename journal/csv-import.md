# CSV import without an id column

## Problem

An import must be safe to repeat, and a spreadsheet's file rarely has UUIDs. Two cases look the same
in the data and mean opposite things: an interrupted import that is run again, and this month's
standing payments that equal last month's.

## Options

These were compared by reasoning about their failures; only the last was built.

| Id of a row | Failure |
|---|---|
| Random, kept in a local progress file | Losing the file, or continuing on another host, pays again |
| Hash of the file's bytes and the line | Saving the file again, or correcting one row, pays every row again |
| Hash of the row's values and today's date | An import that is repeated after midnight pays again |
| Hash of the row's values alone | Next month's equal rows are silently not paid |
| Hash of a label, the row's values and its occurrence, and a question if the ledger has any of them | Chosen |

The question would also interrupt a plain rerun after a crash. A marker file answers it for the same
rows within 12 hours. The marker affects no id, so losing it brings back only the question.

The search for earlier imports is one lookup for each 8,192 rows. A million rows took 12.1 s with it
and 10.2 s without, in one run each on a busy machine.

## Amounts

The delimiter suggests a convention, as semicolons usually come with decimal commas, but Swiss files
have semicolons and decimal points. The currency suggests one too, as `1.234` EUR has too many
decimals, but a formula's result can have exactly that. Neither is used. Only another amount of the
same file that is valid under one convention decides; otherwise the user does.

A row must have exactly as many cells as the header. Tolerating a surplus empty cell would read
`...,1,50,` under `amount,reference` as the amount 1 with the reference 50.

That was not enough: a row with an unquoted `1,250.50` that also omits its last cell has the right
count, and paid 1.00. The amount is now joined with each unquoted neighbor, and the row is refused if
the result is a number. The file's own convention is not used to rule a reading out, because a row
typed by hand need not follow it. The cost is a question for `100,42` under `amount,reference`.

## A changed row under a used label

Release 0.1.0 paid a file twice under one label after a save had turned a space into U+00A0 and
decomposed an umlaut. A regenerated deadline did the same.

| Option | Failure |
|---|---|
| Normalize the text before hashing | It changes the ids of 0.1.0, so a rerun pays again; it misses every other edit |
| Remember the label's rows in a local file | Another machine does not have it |
| Give the first row an id derived from the label alone | A rerun by 0.1.0 pays that row again, and one row cannot also identify the file |
| Scan the bank's feed for the label's ids | Its time grows with the history, and two concurrent imports both pass |
| A new kind of request that stores a note | It needs protocol version 2 and a change of every verifier |
| A transfer that is always rejected, with the label in its id and the file's digest in its reference | Chosen. It costs one `rejection` in the feed for each file, bank and region |

The marker's id conflict also decides between concurrent imports. Markers are numbered, so that only
the latest confirmed file continues without a question. Against a 0.1.0 cluster, 74 generated
variants of one file were imported under its label, and none paid anything.

Three of those variants (decomposed letters, no-break spaces, a space after each delimiter) were
still paid again without a label. An unlabelled import has nothing to key a marker on, so it compares
its unpaid rows with the payers' recent debits, ignoring the deadline and the reference's spelling.
The same search finds a label that 0.1.0 used. The first version read the oldest 4 pages of 35 days,
and missed a file imported seconds earlier by a payer with about 65,000 debits. The second read the
latest 16 pages of 8 payers first, and still paid a changed row beyond that without a word. On a ledger
of 0.1.0, it also paid a label's row again from another debit account.

| Option for the search | Failure |
|---|---|
| Derive the id from the normalized row, and look it up | A rerun by 0.1.0 pays again, and 0.1.0's rows still need a search |
| Read the whole history, with no limit | A large bank waits for minutes, or far longer on a slow link, with no explanation |
| Keep the fingerprints and a feed cursor on the machine | Not built: each machine still reads everything once |
| Read the whole history, and refuse beyond 5 million entries | Chosen. `--search-days` is the user's statement of what need not be checked |

A labelled import needs no search on a ledger that began at protocol version 2, because 0.1.0 cannot
read its trust root. A region that does not answer the label's lookup used to cause only a warning; it
now needs `--skip-region`. `--allow-new-rows` would have served, but it also accepts changed rows.
