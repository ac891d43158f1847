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
