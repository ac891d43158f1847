# Bug 261: `backup create` stored another region's log

**Found by** an independent test of backups.

**How it showed.** The cluster file listed a replica of fra as the last URL of sg. Each `backup create --region sg` then
stored fra's blocks under sg's head, and exited with 0. Only `backup verify` or a restore showed that it was useless.

**Cause.** A log page names no region, and nothing asked its source. Nor was the head's region compared.

**Fix.** Each replica must name the region in its status before it supplies a page, and again after any failure. A URL of
another region is skipped. The last resort was a client that retried on any URL; now the command itself goes round the
replicas until its timeout. A head of another region is an error that names the cluster file.

A second independent test found that one hung replica used up the time for those retries. It now begins after the first round.

**Test.** `url_of_another_region_is_no_source_of_a_backup` in the cluster suite failed without the fix. The retry time has no
test: one that counted connections to a hung listener failed with and without that change, and was removed. The finder's script passes.

**Cost.** One status request for each source.
