# Bug 380: a refused certificate looked like an outage

**Found by** a model tester of reports.

**How it showed.** After a change of the certificate authority, commands said "region unavailable", `status` reported a lost quorum, and
`backup follow` kept running without storing anything.

**Cause.** In TLS 1.3 the client's handshake ends before the server checks its certificate. The alert raced with the first request, whose error
was mostly a closed connection.

**Fix.** The client's stream records the alert, and after a failed write reads it from the socket. Waiting for the server's first bytes instead
would cost each connection a round trip. The client still tries the other replicas, which get a new authority one at a time. `backup follow`
exits once it has tried all without success, and a majority has refused.

**Test.** `commands_name_a_refused_certificate_and_the_backup_follower_exits`.

**Cost.** None for an accepted connection.
