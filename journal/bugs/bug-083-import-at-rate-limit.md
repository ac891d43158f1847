# An import stopped at a rate limit

**Found by.** An independent check of clients' recorded requests.

**Symptom.** Whole batches were `unknown` on a healthy cluster, and a label's marker failed with
429.

**Cause.** A wait shorter than the timeout counted toward it, so the timeout could end the next
attempt. Only batches had a loop for longer waits.

**Fix.** The import's clients restart their timeout after each wait at a rate limit, for every
request. That replaces the loop.

**Tests.** `imports::marker_waits_at_a_rate_limit_for_longer_than_the_timeout`.
