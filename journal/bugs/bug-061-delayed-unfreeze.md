# A delayed unfreeze undid a later freeze

**Found by** a review of the documented exceptions, and then shown with a delaying proxy.

**Symptom.** The first attempt of an unfreeze without an `id` arrived after its retry and after a new freeze.
The account was open again, and a debit settled.

**Cause.** Without an `id`, the replica gave each HTTP request a new one.

**Fix.** An unfreeze without an `id` gets 400. A freeze or close may still omit it: a late one lets no money
move, and an urgent freeze should not fail for its form.

**Tests.** `validation::unfreeze_without_an_id_is_refused_and_changes_nothing` failed before. The test of
roles now sends an `id` with its unfreeze.

**Cost.** A plain HTTP client must add the `id`. Both SDKs and the commands of 0.2.0 already send one.
