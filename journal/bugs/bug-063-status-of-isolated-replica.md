# Bug 63: commands trusted an isolated replica, and frozen remote reads raised no alert

**Found by** independent tests of the operator's commands.

**How it showed.** `admin limits usage` printed an isolated replica's old usage, and `admin time reset`
blamed the clocks. `status --check` passed while remote reads stayed at one checkpoint.

**Causes.** `/v1/status` needs no quorum, so the first replica always answers it. No condition read the
readable checkpoint.

**Fix.** `Client::get_current_status` first makes a linearizable read, which moves the client to a
working replica. Both commands use it, and so does the end of an interim camt.053.
`ZledgerRemoteReadsStale` reports remote reads that are over 60 checkpoints behind.

**Tests.** `failover::limit_usage_is_not_read_from_an_isolated_replica`, and the new example in the
console's `conditions`.

**Cost.** `admin limits usage` needs a quorum. `status --check` fails while a large drain defers the mirrors.
