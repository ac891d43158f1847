# Bug 129: a replica in a restart loop raised no alert

**Found by** an independent test of the alert rules.

**How it showed.** A replica was alternately down and not ready for 8 minutes, without `ZledgerReplicaDown`.

**Cause.** The two states had different labels, so each change restarted the rule's 5 minutes.

**Fix.** The rule drops `region` and `replica`, which only one state has.

**Test.** "a replica that is alternately down and not ready is one incident" in `alerts.test.yml`.

**Cost.** The alert names the replica only by `instance`.
