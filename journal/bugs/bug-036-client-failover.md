# Clients failed while only a minority was down

**Found by.** An independent test of the clients.

**Symptom.** With replicas 0 to 2 of 7 isolated, most commands timed out. With two or three paused,
so did Python calls. One isolated follower of another region blocked new labels.

**Cause.** Replicas were tried in sequence. An isolated one takes 3 s to refuse, and the SDK's
silence timeout doubled from one replica to the next.

**Fix.** The Rust client gives each replica the timeout divided by the number of replicas, and then
also sends the request to the next. A minority thus costs under half of any timeout, and a slow
attempt is not cancelled. That share starts once the body is written, so that two uploads do not
share a slow link.

The SDK is synchronous, and cannot cancel an attempt. After a failure that took a second, it sends
one small linearizable read to all other replicas at once, and continues with the first that
answers.

**Tests.** `failover::new_client_gets_past_an_isolated_or_paused_minority`, and
`test_slow_failure_moves_past_the_whole_minority`.

**Cost.** A Rust call that takes over 1.4 s, with the defaults and 7 replicas, is sent to up to four
of them.
