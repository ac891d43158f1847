# Bug 220: no session began at a round trip above 3 s

**Found by** a lead from a test of slow links.

**How it showed.** After a short cut, links with a round trip of 4 or 8 s got no session in 150 s. Holds stayed
held, and checkpoints stopped. A session that had begun earlier could continue at such a round trip.

**Cause.** An attempt ended after 3 s without a packet, or 10 s in all. And the end that selects an attempt gave the
new session 3 s for its first probe, which takes a round trip.

**Fix.** After every 10 s without a session, each replica also gets a *long* attempt, with timeouts of 30 and 100 s.
Its connection id says so, and the acceptor reserves four slots for such attempts. Longer timeouts for all were
rejected by reasoning: ten attempts a second would pile up throughout each outage. A new session's silence timeout
starts a round trip later.

**Test.** `session_begins_at_a_round_trip_above_the_silence_timeout` in `wan`. On real processes, a hold that was
sent at the end of the cut settled within 45 s at a round trip of 4 s, and within 55 s at 8 s. That includes the 30 s
of `flush_age_ms`. At 8 s, checkpoints had not resumed a minute later in one run, and had after two in another.

**Cost and limits.** One more attempt for each remote replica every 10 s of an outage. Both ends need this release.
A link with a round trip of 30 s still counts as cut.
