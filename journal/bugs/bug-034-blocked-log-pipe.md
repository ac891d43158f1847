# A blocked log stopped the leader's region

**Found by** a review of the server, and then shown on real processes.

**Symptom.** When the reader of the leader's standard error stalled, cross-region transfers stayed held, and
after a snapshot all writes stopped. The replica stayed leader.

**Cause.** Each thread wrote its own log lines, and so blocked on the full pipe. The consensus thread rarely
logs, and kept sending heartbeats. Administration commands, the shutdown and the report of a panic log too.

**Fix.** One thread writes, from a queue of 4 MiB. Further lines are dropped, and their number is logged
later. An exit or restart waits at most 5 s for the queue, and a panic aborts the process after at most 5 s.

A handover would not have sufficed, because one stalled collector can block the logs of all replicas.

**Tests.** `overload::replica_with_a_blocked_log_settles_obeys_commands_and_stops` failed before.
`full_queue_drops_and_counts_whole_lines` covers the bound.

**Cost.** SIGKILL can lose the lines of the last moment.
