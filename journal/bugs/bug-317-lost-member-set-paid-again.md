# Bug 317: a majority of a lost member set paid a balance again

**Found by** a model tester of recoveries. It is [bug 253](bug-253-given-up-majority-of-a-lost-member-set.md) again: dca8893c deleted that rule with its tests.

**How it showed.** A region was restored to before a change of members, and recovered without the hosts of the lost set. Those started
later, with no partition, elected a leader, and settled a balance that the new epoch had paid. If they had removed the restored replicas,
both copies ran for good.

**Cause.** A replica learned of a later epoch only from a notice that came every 500 ms, and no election waited for it. The notice needs an
ordinary connection, which a member set refuses to the replicas that it has removed.

**Fix.** A replica whose members have ever changed takes no part in elections until it has probed every member, and every removed replica
that was part of a removed majority. A probe is a TLS connection of its own, so it needs no listing of the prober. A later epoch makes the
replica join it or enter quarantine, as a notice does. One without its first block keeps the replica out of elections. The probe repeats every 2 s.

| Option | Verdict |
|---|---|
| Restore the old rule, which reacted to a voter's reply | A majority can finish its election before any other voter replies, and removed voters are never asked |
| Accept notices from removed replicas over ordinary connections | One retired key could stop a region, and the epoch does not know the addresses of hosts that only the lost set lists |
| Refuse a recovery whose absent hosts are a majority of a lost set | Those hosts may be destroyed, and the region would have no way back |
| **The starting replica asks** | Chosen. Removed replicas count only as a majority of one earlier set, whose keys could run a second copy anyway |

**Tests.** `lost_members` in `crates/replica/tests/storage_faults` has the three deleted tests, and the expected failure in a partition.
`backup::members::lost_member_set_that_has_removed_the_restored_replica_accepts_no_write` uses real connections.

**Cost.** After a change of members, a start delays the replica's votes by one TLS handshake, or by 2 s if a probed host neither answers
nor refuses. It follows a leader at once. Each replica opens one connection to each probed host every 2 s.

**Still possible.** A lost set that reaches no replica of the epoch cannot tell its state from an ordinary partition. It runs until 2 s after the partition ends,
and `ZledgerSecondCopy` fails `status --check` on a client that reaches both.
