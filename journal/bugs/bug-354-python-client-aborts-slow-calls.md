# Bug 354: a Python client aborted every slow call for a leader that it could not use

**Found by** a model tester of the clients.

**How it showed.** After the leader's crash, its replacement by a replica that the client does not list, or a refusal of
the client's connections, each call that took over about 60 ms failed until its timeout.

**Cause.** An attempt was aborted whenever the *remembered* leader was another replica. Nothing showed that this leader
still existed, or that the client could reach it, and nothing bounded the number of aborts.

**Fix.** An attempt ends early only for a replica that has itself answered as the leader during that attempt's silence, and
each such replica ends one attempt of a call at most. A silent former leader is also left if an unlisted replica leads.
A leader whose connection has failed is preferred again only after a background probe, so an unreachable one delays only the
first call. The Rust client never had the bug, because it hedges and keeps the first attempt.

**Test.** `sdk/python/tests/test_failover.py`.

**Cost.** One more `GET /healthz` before an attempt is left.
