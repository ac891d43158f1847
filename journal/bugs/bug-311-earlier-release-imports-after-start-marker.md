# Bug 311: a file that 0.3 imported after the first import by 0.4 was paid again

**Found by** a model tester. One machine of a bank imported with 0.4, and another then imported the payroll with 0.3. Under a new label, 0.4 paid the payroll again.

**Cause.** The search for imports without a content marker ended at the bank's start marker. That assumed that no earlier release imports after it, which nothing enforces.

**Fix.** Ending the search at the activation of version 4 would repeat the assumption, because the routes that 0.3 uses still work then. An import instead lists the bank's markers,
which the account filter of the transfer listing finds by index. A marker after the start marker whose label has no content marker is an earlier release's, and the search then continues
to the present. It always does on a ledger that began with 0.1.0, which sent no marker. A match is skipped if its id is derived from a label with a content marker, so recurring rows of this release need no `--repeat`.
An import with `--repeat` now records a marker with its label for that purpose.

**Test.** `imports_of_earlier_releases_are_found_after_the_first_import_of_this_one`, with the recorded requests of all three releases.

**Cost.** Only on a ledger from before 0.4.0: each new file lists the bank's markers, in time proportional to their number, and waits for the listing's index. After an import by an earlier release, or
one of 0.4.0 with `--repeat`, it also reads its payers' whole history. Rows of such a `--repeat`, or of a label too long for a note, then count as an earlier release's, which can only cause a refusal.

**Limit.** An earlier release that sent its marker before the start marker, and its first row only after it, is not noticed.
