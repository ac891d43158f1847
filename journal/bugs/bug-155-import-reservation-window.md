# An unfinished import was refused after 16 other imports

**Found by.** An independent test of the fixes of the clients.

**Symptom.** Its own rows were reported as those of an earlier import.

**Cause.** The fix of bug 24 read 16 reservations, and attributed every older row to another run.

**Fix.** The import reads back until it finds the reservation before each recorded row. Each reservation
also names the oldest open one, so a killed import no longer blocks unrelated files after 15 others.

**Tests.** `unfinished_import_continues_after_many_others` and
`killed_import_is_not_forgotten_after_many_others`.

**Cost.** While a reservation is open, each import reads all later ones.
