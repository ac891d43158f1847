# A settled write was reported as refused

**Found by.** An independent test of the clients, with a proxy that lost a reply and then cut the
resend short.

**Symptom.** The resend got 400, and the Python SDK raised `RefusedError` for a settled batch. The
Rust client had the same rule.

**Cause.** Both listed the refusals that leave an earlier attempt open, and the list was incomplete.

**Fix.** The list is inverted: only `id_conflict` resolves an attempt that may have applied.

**Tests.** `retries::invalid_request_does_not_resolve_an_unknown_outcome`, and
`test_only_a_conflict_resolves_an_unknown_outcome`.

**Cost.** An invalid request whose first reply was lost reports an unknown outcome once.
