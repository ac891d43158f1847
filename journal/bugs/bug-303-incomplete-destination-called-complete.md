# A new destination was called complete

**Found by** a model tester.

**Symptom.** An operator moved the archive by the manual. Objects written between the copy and the restart
never reached the new destination, although `archived_height` passed them.

**Cause.** The archiver assumed that every destination had all objects below the local log.

**Fix.** Each destination's uploader checks every index from the first object on, and copies what is missing
from the other destinations. `archived_height` ends at the first gap. The manual waits for it.

**Test.** `archive_destinations::added_destination_has_every_object_up_to_the_archived_height`.

**Cost.** Each replica reads 8 KiB of every object once from a new destination. `archived_height` starts at 0
after a restart.
