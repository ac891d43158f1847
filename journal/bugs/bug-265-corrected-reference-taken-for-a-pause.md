# Bug 265: a connected region kept returning to clocks that were ahead

**Found by** an independent check of recorded traffic. It was a regression from the second fix of
[bug 229](bug-229-suspended-machine.md).

**Symptom.** A region had accepted clocks that were 10 s ahead, and then reached two correct regions. Every few seconds it
alternated between their time and its own. Of 200 valid deadlines, 40 were rejected and 135 got 503.

**Cause.** A reference that the other regions have corrected is behind the voters' references and clocks, like that of a paused
machine. The leader therefore undid its correction, and the followers ignored the samples that it relayed.

**Fix.** Undoing that fix would have let a paused machine set its region's time back again, so the two cases are told apart.

- A replica that corrects its reference remembers the later one for 60 s. Voters that still have that one show no pause.
- A voter that is behind is trusted with the samples that it took over 1 s after it was first seen so. A pause makes only older ones late.

**Tests.** `connected_region_does_not_return_to_accepted_clocks_that_are_ahead` fails without the fix.
`samples_of_a_voter_whose_clocks_stop_twice_are_never_trusted` checks the opposite error.

**Cost.** The followers adopt such a correction a few seconds after the leader.
