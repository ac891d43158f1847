# Bug 101: today's date without an offset was `DT04` east of UTC

**Found by.** A review of the changes made after release 0.2.0.

**Symptom.** In Singapore's morning, a payment with no UTC offset anywhere got a final `DT04`.

**Cause.** The date was taken as UTC.

**Fix.** Without any offset, `CreDtTm` is in the same unknown zone. A date or `FrTm` has begun once
`CreDtTm` has reached it, up to 14 hours ahead of UTC.

**Test.** `terms::a_date_in_an_unknown_zone_begins_by_the_clock_of_the_sender` fails on 0.2.0.
