# A dry run called an expired deadline valid

**Found by.** A review of the known issues.

**Symptom.** `--dry-run` exited 0, and the import then got a final `deadline_expired`.

**Cause.** No deadline was compared with the time.

**Fix.** An unrecorded row whose deadline has passed has the status `expired`. A real import still
leaves the decision to ledger time.

**Tests.** `imports::dry_run_refuses_an_expired_deadline`.
