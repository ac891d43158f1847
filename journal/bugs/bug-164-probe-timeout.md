# `status` and label checks ignored a longer `--timeout`

**Found by.** An independent test of the fixes of the clients.

**Symptom.** At round trips of 1.1 s, both failed despite `--timeout 60`.

**Cause.** Each gave a region a fixed 3 s, and a new connection needs three round trips.

**Fix.** A timeout above 10 s lengthens that time in proportion. `status` uses it only for a region in
which no replica answered, so that a paused minority still costs 3 s.

**Tests.** `label_check_and_status_wait_longer_for_a_region_with_a_longer_timeout`.

**Cost.** With a long timeout, a region that is down is reported later.
