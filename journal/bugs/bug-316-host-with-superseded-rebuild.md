# Bug 316: one host's superseded rebuild reversed the last verdict

**Found by** a model tester, on real processes of 0.4.0.

**How it showed.** One of three hosts kept the rebuild of the verdict `deliver`. `region recover` selected it, and credited a hold that the last `readmit` had refunded.

**Cause.** A rebuild's term is a hash, the highest term wins, and the coordinator compares only committed entries. The test of a mix expected it to start.

**Fix.** `backup restore` marks the rebuild as committed, so two different ones are a conflict that the coordinator already refuses. Commit
97a9789c had refused the mix in the elections of restored hosts, which epochs have replaced. See [log-proof.md](../log-proof.md).

**Test.** `region_starts_if_readmit_is_repeated_between_the_restores` now requires the refusal, and then starts equal rebuilds of two runs.

**Cost.** None. The hosts execute the rebuild before the recovery instead of after it.
