# Two documented administration commands failed

**Found by** an independent test of the operator's procedures.

**Symptom.** `set-link`, repeated with its `--id` after another `set-link`, got 409. The rotation of an
operator's credential got 403 with the new credential, and `self_revocation` with the old one.

**Cause.** `set-link` filled in the omitted thresholds from the present settings, and so sent another
body under the same id. Since 0.2.0, only a region's first operator may record itself, which the
rotation relied on.

**Fix.** With `--id`, `set-link` takes the omitted thresholds from the recorded command, through `GET
/v1/admin/commands/{id}/link`. Another value for a given threshold still gets 409.

When `credential rotate` is run with either credential of the rotation, the old one records the new one,
which then replaces it. Letting the new one record itself was rejected, because the authority's
custodian could then become an operator alone. So was letting the old one revoke itself, which proves no
working successor.

**Test.** `administration::repeated_link_command_has_its_outcome_after_a_later_one` and
`deployment_guide::procedures::operator_rotates_its_own_credential_with_the_new_or_the_old_one`.
