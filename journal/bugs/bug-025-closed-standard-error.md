# A closed pipe aborted a command between its writes

**Found by.** An independent test of the clients.

**Symptom.** `transfer import FILE 2>&1 | head -1` paid and then aborted. It left its
unfinished-import file, so the next equal file was reported settled and not paid.

**Cause.** `eprintln!` panics if the write fails. Member changes and audit findings used it too.

**Fix.** The binary's root module replaces the macro with one that ignores the failure, so later
uses are safe as well. The one `println!` now returns its error.

**Tests.** `imports::import_finishes_although_nothing_reads_its_output`.
