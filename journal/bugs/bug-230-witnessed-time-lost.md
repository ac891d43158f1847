# Bug 230: one wiped follower made its region follow a region that was behind

**Found by** an independent test of clocks.

**Symptom.** A rebooted region rightly ignored its only peer, whose clocks were an hour behind. After one follower was wiped, its
ledger time stopped.

**Cause.** The follower did not learn the last time that two regions had, and its newer record overwrote that time on the others.

**Fix.** A reference is relayed with that time. Only a witnessed record can lower it.

**Tests.** `voter_without_a_record_learns_the_witnessed_time` and `newer_record_without_a_witness_keeps_the_witnessed_time` fail
without the fix.

**Cost.** None.
