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

## Ids or a label, instead of a search for similar rows

Release 0.3.0 compared an unlabelled row with earlier debits through encodings, date formats and number
notations, and ordered such imports with reservations. Each patch added a case, and `Invoice 4711` saved
as `Inv 4711` was still paid twice: an edited file and next month's file are the same data. The caller now
names the payments, and all of that is deleted. The import's source, with its unit tests, went from 5,216
to 2,889 lines, and without them from 4,486 to 2,632. About 400 of those are new: control totals, content
markers, and the lookups of what earlier releases paid.

| Question | Options | Chosen, and why |
|---|---|---|
| What may `--allow-new-rows` add? | A row count in the marker; the digest of the file's recorded rows | The digest must equal the last marker's. It is exact, works on the markers of 0.2.0 and 0.3.0, and needs the last file to be finished, so no batch of it is in flight. It also refuses the option under a mistyped label, which has no recorded row |
| A paid file under another label | A marker for each row; one for the file; one for each bank and region | The last. A marker for each row doubles the writes, and makes every recurring payment need `--repeat`, which users would then always pass. The label's marker goes first, so the loser of a race does not mark rows that it never pays |
| Files that 0.1.0 to 0.3.0 paid under another label | Accept the risk; guess spellings, as before; search for equal debits | Their digests include the label, so no lookup finds them. The search compares accounts, amount and reference, and replaces the guessed spellings. A start marker ends it, so its cost does not grow, and later files do not match |
| Trimmed references | Hash the untrimmed cell and send the trimmed one; trim both | Both, or a file with spaces would differ from a clean one. The untrimmed id is looked up first. One hit keeps the whole file untrimmed, because its label's digest has those ids. A choice for each row could give `a` and ` a` one id |
| No line end after the last row | Always refuse; refuse by column | By column: many exporters write none. `1,25` has two decimals and is the start of `1,250.50`, so an amount also needs a known separator. A cut reference moves no other money, and gets a warning |
| Rows with ids | Also record a content marker | Not built. Their ids already identify them, and each import would add a rejection to the feed |

What remains is the contract: a file that differs from a paid one is paid in full under a new label. Only
`--total` detects `net 1,250.50` in a row that omits a cell, because its bytes are also a valid row. Likewise, a file that has
lost whole rows, or the end of its last reference, has the bytes of a valid shorter file. Only a control total detects the first, and only
refusing every file that ends in a reference without a line end would prevent the second.

A test with the released binaries found three errors in this design. The search for equal debits does not replace the
spellings: a file of 0.1.0 whose references had all changed was paid under its label in another case, which 0.3.0
refused. The spellings are back. A match is an exact hash, and at most two rows of each block are tried, so a changed
amount no longer hides the label either. An interrupted import of 0.3.0 whose untrimmed rows were all unsent could not
continue; the digest in its marker now selects the untrimmed file. And trimming the last line removed a tab that was the
delimiter, so a file that was cut before its deadline seemed to end in a quotation mark.

The released binaries imported five files each, clean and with spaces, with ids, a label or neither. After
the upgrade, 50 resends for each release, under the same, respelled, new and no labels, paid nothing.
`released_requests.json` has those binaries' requests, which the tests repeat on each release's fixture.

Development builds, three alternating runs, one replica in each region, at a load average of 30 to 66. Each
run imported 100 rows, and then two files of 200,000. The table has the second of those.

| Ledger | Import | 100 rows | 200,000 rows | The command's CPU time |
|---|---|---|---|---|
| New | Before, with a label | 0.05-0.06 s | 3.3-3.8 s | 2.0-2.2 s |
| New | After | 0.06-0.12 s | 3.4-3.6 s | 2.1-2.4 s |
| Of 0.3.0 | Before, without a label | 0.04-0.08 s | 3.5-5.4 s | 2.9-4.3 s |
| Of 0.3.0 | Before, with a label | 0.06-0.08 s | 1.9-3.0 s | 1.5-2.0 s |
| Of 0.3.0 | After | 0.05-0.06 s | 3.0-3.7 s | 2.3-2.7 s |

On a ledger of 0.3.0, the lookup of unlabelled ids costs that difference. A history of 500,000 debits from
before the upgrade added about 2 s to an import of 500,000 rows: 9.2-9.8 s against 6.5-8.1 s.

## The two cases that remain

Each has an expected failure among the tests. In both, the command's input equals that of a valid import, so a rule that
refuses one refuses the other.

| Case | The valid import with the same input | Rules that were considered, and not built |
|---|---|---|
| A row omits its reference, and has the unquoted amount `net 1,250.50` | The same bytes are the reference `net 1` and the amount 250.50, like `Invoice 7,100.00` | Refusing a reference that ends in digits before an amount of three refuses such invoices. Requiring `--total` or quotation marks refuses most exporters' files. A list of words such as `net` guesses |
| Release 0.1.0 paid a file under `p a y r o l l`, and a file without any of its rows comes under `payroll` | The old label was `April`, and these are new payments. The two ledgers differ only in SHA-256 outputs over the label, so telling them apart means trying each spelling, and white space makes those unbounded. A marker of 0.2.0 has the same form for the invisible characters that it kept | Refusing each new label while an old row has no known label refuses every bank that ever imported. A longer list of spellings moves the boundary |
