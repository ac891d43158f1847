# Concurrent, retried and killed imports paid twice

**Found by.** An independent test of the clients.

**Symptom.** Two exports of the same payments, imported at once, both paid. Two files with one equal
row both reported it settled. A retry skipped every check, and the batch of a killed import arrived
after the next import had checked.

**Cause.** Nothing ordered the search for earlier rows and the sending. Labels had the same race
between files that share no region.

**Fix.** An import without ids or a label reads the numbered reservations of its bank and region,
searches, and records the next one. A conflict on that id repeats the check. The release is the last
item of the last batch. The local file now only names the run, and rows count as its own only if
they follow one of its reservations. A labelled import reads the other regions again after it has
recorded its markers.

| Option | Why not |
|---|---|
| A file lock | It covers one machine, and no batch in flight |
| A reservation that expires | Neither a delay in the network nor a wait at a rate limit is bounded |
| Reserve, then search | An interrupt during a long search would block others, and each refusal would write to the ledger |
| A release in its own request | A killed import whose batch arrives would stay open, and the release would wait off the batch's excess over a rate limit |
| One reservation at a time | A killed import would block unrelated files. Two small Bloom filters in the marker avoid most of that |

**Tests.** `imports::concurrency`.

**Cost.** Two rejections in the feed and up to six lookups for each import, bank and region.
Overlapping files run in sequence, and are refused behind an unfinished one until it is finished or
`--allow-new-rows` is given.
