# Bug 233: a paused ledger time in the future judged deadlines

**Found by** an independent test of clocks.

**Symptom.** Ledger time was an hour ahead and not yet reset, and no majority of the clocks agreed. A valid deadline was rejected,
and a statement of a running period was closed.

**Cause.** A paused time had no lower bound, so ledger time was trusted.

**Fix.** The lower bound is the earlier of the reference and the voters' median. Deadlines, ISO 20022 dates and statements use it.

**Tests.** `paused_ledger_time_in_the_future_expires_no_deadline_and_closes_no_statement` fails without the fix.

**Cost.** While the time is paused and the median is behind, deadlines and statements between it and ledger time get 503.
