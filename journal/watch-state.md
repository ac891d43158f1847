# What a watcher's state file says, and to whom

Bugs 329, 333, 338 and 468 had one cause. Banks lost access to heads in release 0.4, but the watcher still took everything about
readmissions from heads, and still stored heads in a file that banks get.

## How a bank learns of a readmission

| Option | Result |
|---|---|
| Let banks read `/v1/admin/readmissions` | Unsigned, and it has shortfalls and attestations |
| Put the epoch in the statement | A new signed format, and it still proves no approval |
| **Serve the concealed head** | Chosen. It has the approvals under the same signatures, and banks already get that form in proofs |

A head does not name the credentials that approved, so only an auditor's watcher checks that they differ.

## Whether a statement is of lost blocks

The lost chain and the new one have the same heights, so a statement above the base can be of either. The list of incidents in a file
decides that only if its watcher reached a majority, which it may not in an outage. So the watcher also stores the epoch of a head that it
read before it asked for the statement. That number is not signed. A false one can only make a statement count that the region did sign.

Pins that may be lost are named, with status 0. Status 1 was rejected, because one old file would then fail every round.

## Where the sums go

| Option | Result |
|---|---|
| An option that writes a copy for banks | The file that the manual has always said to exchange would still leak |
| Store no head | Each start would verify all checkpoints again, and a concealed head is no evidence of a fault |
| **Concealed heads in the file, open ones beside it** | Chosen. Both forms have one hash, so the second file needs no trust, and losing it costs only time |
