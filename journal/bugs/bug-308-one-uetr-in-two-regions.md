# Bug 308: one UETR was paid in two connected regions

**Found by** a model tester, on real processes.

**How it showed.** Under the scope `any`, an unflagged resend debited another region. A flagged one was paid at home, which had missed the command for that scope.

**Cause.** Only flagged payments were compared, and each region judged by its own copy of the scope.

**Fix.** Every payment of a bank that can have debited another region asks the reachable regions, and claims its id against them. Only the home region accepts `any` first. See [the design](../iso20022.md#one-uetr-in-regions-that-reach-each-other).

**Test.** `connected_regions_pay_one_unflagged_uetr_once`, `scope_any_is_refused_until_the_home_region_has_it`, `unflagged_resend_in_another_region_is_not_paid_before_version_4`, `one_region_at_most_may_record_an_id_in_any_order_of_the_steps`, `conditional_write_is_refused_after_the_end_of_its_claim`.

**Cost.** One round trip between regions for each message of a bank with the scope `any`, or with a recorded `home` and no copy of its keys, and up to 4 s at the start of an outage. Claims need protocol version 5. Regions that cannot reach each other still both pay under `any`.

**Open.** These tests are expected to fail: `disconnected_regions_pay_one_uetr_once_under_the_scope_any`, `unflagged_resend_in_a_disconnected_region_is_not_paid_before_version_4` and `concurrent_unflagged_copies_in_two_regions_are_paid_once_at_version_4`.
