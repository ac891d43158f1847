# The block cache did not count the size of recorded heads

**Found by.** An independent test of storage.

**How it showed.** With 170 currencies on every link and a light load, each replica grew from 91 to
560 MiB.

**Cause.** The cache is bounded by weight, and a recorded head weighed as much as one transfer,
although it has counters for every currency and channel.

**Fix.** The cache also counts the encoded size of every control command. The weight of a block is
unchanged, because it is part of the activity index's format.

**Tests.** `cache_counts_each_currency_of_a_recorded_head`.

**Cost and limits.** A region that records many heads caches fewer blocks.
