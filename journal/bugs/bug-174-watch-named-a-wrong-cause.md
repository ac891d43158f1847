# `audit watch` called the replicas of a faulty region unreachable

**Found by** an independent test of the fixes to the auditor.

**Symptom.** Beside a finding, the text report said that the region's replicas "answered at no URL".

**Cause.** A finding ends the check of its region, and the report had only one cause for unchecked replicas.

**Fix.** It names the finding as the cause.

**Test.** `replicas_of_a_forked_region_are_not_called_unreachable` failed before. No cost.
