# Bug 258: a restore took a running host to be down

**Found by** an independent test of restores, as a lead from the code. Tests on real processes then showed it.

**How it showed.** A host that a restore left out had the only copy of a settled transfer. The restored replicas were
attested, and elected a leader without it, although its replica ran. Either its certificate had expired, or it was
restarting, as a replica with a full disk does every 10 s.

**Cause.** Every failed TLS handshake counted as a proxy whose replica is down, and so did one refused connection.

**Fix.** An invalid certificate shows a running replica, unless it has another replica's name. So does a handshake
that was pending for 1 s. A replica that was seen running counts as running for 10 s more.

**Tests.** In `backup::surviving_disks`, `attested_majority_does_not_override_a_host_whose_certificate_has_expired` and
`attested_majority_overrides_a_host_that_has_stopped_but_not_one_that_restarts`. Without the fix, both see a leader. The
second restarts a replica whose start is blocked, and fills no disk.

**Cost and limits.** An attested restore waits 10 s longer after such a host is stopped. A replica that exits at its
start, as with a certificate that had expired before, is down, and an attestation gives up its blocks.

**A second loss, fixed.** An independent test of the core made a host's writes fail with `ENOSPC` while its file system
reported over 128 MiB free. The replica then restarted 100 ms after each failed start, so no handshake was pending for
1 s. The attested replicas took it for a proxy, and gave up its settled transfer. A replica that lacks space now waits
at least 2 s before it restarts, which is the cost. The code showed a related gap: after a failure of a running replica,
the port closed with the node's thread, for up to 10 s. It now stays open until the restart. The tests are
`attested_majority_does_not_override_a_host_whose_start_lacks_space` and
`peer_address_stays_open_while_a_replica_waits_for_space`. A restart after damage still takes 100 ms, because the next
start repairs the damage. A device that damages files anew within milliseconds of every start was not tested.

**A regression, still open.** An independent test put a dead host behind a proxy that closes each connection after 3 s.
The attested replicas then wait for it until the proxy is stopped. Before, they elected a leader in the gap between two
dials. No safe fix exists: a paused replica behind a proxy with a timeout of 3 s sends the same bytes at the same times,
and may have the only copy of a transfer. The fix stays, because the old bug lost data and this one costs time.
`waiting_for` and the manual now name the proxy. `attested_majority_overrides_a_host_that_is_down_behind_a_slow_proxy` is
expected to fail, after it has checked that stopping the proxy ends the wait.
