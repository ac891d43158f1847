# Bug 321: after a readmission, a labelled import paid its rebuilt rows again

**Found by** a model tester. A region was readmitted from a backup from before an import. The file was accepted under its label with one changed reference, and that row was paid twice.
The unchanged file under a new label had the same fault.

**Cause.** Markers are rejected local transfers, which no peer sees. The rebuild repeated the rows without them, and the import took a missing marker for an unused label.

| Option | Verdict |
|---|---|
| Also send the markers to each row's destination | It protects no existing import, and none that is made while the destination is unreachable |
| The rebuild repeats the markers | An id does not reveal its label |
| Search the bank's history up to the rebuild | Its cost grows with the history, and it cannot tell a rebuilt row from a marked one |
| **List only the rebuilt transfers** | Chosen. `GET /v1/transfers?rebuilt=true` reads just the rebuild blocks |

**Fix.** In a region whose epoch is above 0, an import reads the bank's rebuilt rows. One whose id is derived from the label, and that the file lacks, refuses the file. One of another label that equals a new row
needs `--repeat`. The unchanged file continues, and pays its lost rows.

**A plain restore** cannot cause this. It keeps a prefix of the log, and each row follows its region's markers. `file_is_paid_once_across_a_restore` shows both sides of the cut.

**Tests.** `crates/cli/tests/cluster/imports/readmission.rs`.

**Cost.** One status request for each bank and region of a new file, and one listing in each region that has had a recovery. A replica of 0.4.0 refuses that listing, so the import then needs `--search-days 0`.
A recurring row that was once rebuilt needs `--repeat`, or `--search-days`.
