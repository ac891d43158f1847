# Bug 333: the state file that watchers exchange showed another bank's amount

**Found by** a model tester, who read a lone transfer's amount from the flows in the auditor's file.

**Cause.** The file had the pinned heads and the last checkpoint in their open form.

**Fix.** It has the concealed forms, and `STATE.private` the open ones ([design](../watch-state.md)).

**Test.** `state_file_has_no_sums_and_works_with_or_without_its_private_part`.

**Cost.** A second file. Release 0.4 cannot read the state file's version 3.
