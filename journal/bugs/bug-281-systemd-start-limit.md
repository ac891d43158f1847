# systemd's start limit would stop a replica for good

**Found by** an independent test of the deployment, as a lead from reading the unit. It was not reproduced under a running systemd.

**How it would show.** A replica that exits with 1 for a few seconds, as while its port is in use, stays stopped after the cause has ended.

**Cause.** By default systemd refuses more than 5 starts in 10 s, and then no longer restarts the unit. With `RestartSec=1`, 5 s reach that.

**Fix.** `StartLimitIntervalSec=0`. Status 74 still prevents a restart.

**Test.** `systemd_unit_has_no_start_limit` checks the unit's text.

**Cost.** A replica with an invalid configuration logs its error every second until it is corrected.
