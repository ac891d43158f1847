# A replacement waited for a second destination

**Found by** a model tester.

**Symptom.** With one of two destinations down, a replaced replica never became ready.

**Cause.** The installation applied the rule for removing a segment, although it removes no copy.

**Fix.** One destination with each object suffices.

**Test.** `archive_destinations::replacement_installs_while_one_of_two_destinations_is_down`.

**Cost.** None.
