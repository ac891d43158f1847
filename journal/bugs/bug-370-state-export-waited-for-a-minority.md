# Bug 370: `audit export --from-state` failed while a minority hung

**Found by** a model tester, with two of five replicas paused.

**Cause.** The export waited for its whole timeout at each follower in turn. The others drop a state that nobody reads for 15 s.

**Fix.** It prefers the followers that report their status within 5 s, also for the blocks. For the state it asks one more replica after each second, and stays with the first that answers. If that one fails later, it captures the state once more.

**Test.** `state_is_exported_while_a_minority_hangs`.

**Cost.** A page that takes over a second is also read from a second replica.
