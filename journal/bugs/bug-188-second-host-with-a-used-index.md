# Bug 188: `add-replica` took another host for a resumed addition

**Found by** an independent test of the operator's procedures.

**How it showed.** Two hosts were prepared with one index. The command for the second added nothing and
exited with 0. It also stored that host's URL for `backup check`, in place of the real replica's.

**Cause.** A member with the index of the host at the URL counted as that host.

**Fix.** Before it resumes, the command waits until that host knows a leader, which its peers allow only
with the member's key. Comparing URLs would refuse a corrected one, and accept a reinstalled host.

**Test.** `deployment_guide::procedures::second_host_with_the_index_of_a_member_is_not_reported_as_added`.

**Cost.** The refusal comes after the command's timeout.
