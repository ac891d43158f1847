# `reconcile --region --require-final` ignored incoming holds

**Found by** an independent test of the auditor's commands.

**Symptom.** The command exited with 0 while a transfer to that region was still held.

**Cause.** It counted only the region's own `banks` rows, which are outgoing.

**Fix.** It also reads every other region's rows. The checkpoint's `channels` would not do: a bank does not
get them, and they lack the holds of a region that is cut off.

**Tests.** `a_region_with_an_incoming_hold_is_not_final` failed before.

**Cost.** With `--require-final`, `--region` needs every region.
