# A replica takes an empty mount point for a new store (open)

**Found by** the model that fixed bug 301.

**Symptom.** A replica with a whole local log first meets a `directory` destination while it is unmounted. It uploads into the mount point, and removes its segments.

**Cause.** It creates the marker at its first contact, and nothing that it observes differs from a new store. A fix needs a step by the operator.

**Test.** `first_contact_with_an_unmounted_store_allows_no_removal` is expected to fail.
