# Bug 382: the documents contradicted each other

**Found by** a model that listed the promises.

**Cause.** Summaries stated a rule without the exception that the detailed page has.

**Fix.** The summaries now name or link the exception. The shipped Prometheus configuration scrapes the backups' metrics, the deployment guide
keeps the first treasurer's certificate, and a payment outside the debit scope `home` is told that no region pays it from that account.

**Not changed.**

- A resent batch with `Prefer: wait=0` gets 429 while its bank owes CPU time. Recognizing the resend is the work that the budget bounds.
- A failed import keeps the earlier `--results`, which may be the only record of that run.
- `oldest_held_age_ms` still counts a cancelled hold until the destination has refused it. The view has only the time of the oldest unresolved hold, and
  the next one can be in the open channel batch, which only the state machine has. Test, expected to fail: `age_of_the_oldest_hold_omits_a_cancelled_one`.
