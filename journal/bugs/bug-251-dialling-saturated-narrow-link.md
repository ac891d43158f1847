# Bug 251: dial attempts saturated a narrow link

**Found by** an independent test of slow links.

**How it showed.** After a cut, a link of 0.5 Mbit/s with a round trip of 4 s had no session for 281 s, and a hold
stayed held. Attempts used 93% of the link.

**Cause.** Short attempts never backed off. Long ones went to all replicas in one burst, most of which the link's queue
dropped, and the acceptor refused one whose connections arrived over more than 3 s. A selector also gave up a new
session before its lost hello was sent again.

**Fix.** Once the peer's connections have arrived in five different seconds without a session, short attempts go only
to the last known leader, every 1.6 s. Long attempts take turns, and their connections may arrive within 30 s. A new
session's silence timeout starts four round trips later. Counting only complete attempts did not work: on a saturated
link none arrives.

**Test.** `dialling_backs_off_while_attempts_arrive_and_none_completes` in `wan`: about 450 datagrams in 4 s, against
about 2,000. It covers only the backoff. On real processes, the hold above settled after 37 and 41 s, and one at
0.25 Mbit/s and 5 s after 66 s. That includes the 30 s of `flush_age_ms`. Without the later silence timeout, both were
still held after 110 s.

**Cost.** During a backoff, a link that recovers gets its session up to 1.6 s later, or 10 s if neither end knows the
other's leader. A plain cut causes no backoff.
