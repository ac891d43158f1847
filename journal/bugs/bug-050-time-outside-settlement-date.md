# Bug 50: a time limit in another zone was 24 hours off

**Found by.** An independent test of the ISO 20022 gateway.

**Symptom.** With `IntrBkSttlmDt` at +08:00 and `RjctTm` in UTC, a payment settled after its limit.
West of UTC, one was `TM01` before it.

**Cause.** The time was put on the date's calendar day in the time's own zone.

**Fix.** Every time of `SttlmTmReq` falls within the 24 hours of the date. At the boundary, a start
is the day's beginning, and a limit is its end.

**Test.** `terms::a_time_in_another_zone_falls_within_the_settlement_date` fails on 0.2.0.
