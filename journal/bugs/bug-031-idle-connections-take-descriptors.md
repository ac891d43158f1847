# Idle connections ended a replica with few file descriptors

**Found by** an independent test of the core.

**Symptom.** Under a hard limit of 1,024 descriptors, one bank's idle connections took them all. The next file
that storage opened failed with `EMFILE`, and the replica exited.

**Cause.** The limits on connections and handshakes were constants, and assumed about 12,000 descriptors.

**Fix.** All of them scale with `RLIMIT_NOFILE`, so that 2,048 descriptors, or three quarters of a low limit,
stay free. The limit is read at each connection, because `prlimit` can change it. For connections the capacity
is now hard: a role that holds none was admitted even to a full pool.

Refusing to start under a low limit would have stopped replicas that work today.

**Tests.** `overload::idle_connections_leave_descriptors_for_storage_and_other_banks` failed before.

**Cost.** At 1,024 descriptors a replica accepts 186 connections. The full 8,192 need 13,312.
