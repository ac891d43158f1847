# Bug 342: a dry run reported a paid file as an unpaid one

**Found by** a model tester. `transfer import --dry-run` listed every row of a paid file as `valid`, and replaced the outcomes in its `--results` file with that.

**Cause.** The dry run looked up its rows only to judge their deadlines. A file with ids also passed although an id had other content.

**Fix.** It looks up every id before it opens the results. A recorded row gets its outcome and position, or `id_conflict`, and the exit status is that of a real run. A warning counts these rows.

**Test.** `dry_run_reports_the_recorded_outcomes`.

**Cost.** One lookup for each 8,192 rows. A dry run of a file with ids now needs its regions.
