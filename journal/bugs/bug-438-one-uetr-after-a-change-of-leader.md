# Bug 438: one UETR was paid in two regions after a change of leader

**Found by** a model tester, on real processes.

**How it showed.** Under the scope `any`, on a link with a round trip of 600 ms, a region paid a copy right after a handover of its leadership.

**Cause.** A region was skipped if the leader had no round trip to it, which is true of every new leader. A missing answer was also accepted on any autonomous link, although a slow one is autonomous and works.

**Fix.** Both cases now need the region to be silent: the leader's reports have had no path for one silence timeout after the loss of a path, or for three after a start or a change of leader. A region that is already silent stays so across a change of leader. See [the design](../iso20022.md#one-uetr-in-regions-that-reach-each-other).

**Test.** `new_leader_asks_for_the_original_over_a_slow_link`, `region_is_silent_only_after_a_leader_has_had_time_to_reach_it`.

**Cost.** Messages of banks that ask other regions wait, or get 503, for the first 6 s of an outage instead of 4 s, and for 9 s at a replica that starts during one.

**Open.** Regions that cannot reach each other both pay under `any`. `disconnected_regions_pay_one_uetr_once_under_the_scope_any` is expected to fail.
