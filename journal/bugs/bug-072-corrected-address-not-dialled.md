# Bug 72: `add-replica` stalled after a wrong address was corrected

**Found by** an independent test of the operator's procedures.

**How it showed.** The repeated command waited for a learner that got no entry.

**Cause.** The peers preferred the address in the member set to the one that the learner announces on
each authenticated connection.

**Fix.** The announced address comes first. The set keeps the first one, because a change of it would
need a new execution rule. `[[peers]]` and `wan_addresses` override a wrong `api_url` or `wan_address`.
[The guide](../../docs/operators/membership.md#correcting-an-address) has the steps, and
`configured_wan_address_overrides_a_wrongly_recorded_one` follows those for `wan_address`.

**Test.** `deployment_guide::procedures::replacement_survives_a_mistyped_url_and_a_corrected_address`.
