# A time reset changed a closed statement, and kept its camt.053 id

**Found by** a review of the documented exceptions.

**Symptom.** A period was closed while ledger time was ahead. After `admin time reset` it closed again
with other entries and the same `Id`, so an importer discarded the correction.

**Cause.** A short step of the clocks closed future periods, they stayed closed although the region
knew better, and the id covered only the account and the period.

**Fix.**

- A step [no longer moves ledger time](bug-055-majority-of-clocks-ahead.md).
- While ledger time is over 6 s ahead of the region's time, a period that ends between them is not
  reported as closed.
- A period that a reset reopened has a `revision`, derived from the chain, which is part of its
  camt.053 id. That includes resets under release 0.2.0, whose corrections had the same fault. Every
  other statement keeps its bytes.

**Test.** `statement_that_a_reset_reopened_has_another_id`, which failed before at the second point.

**What remains.** A statement that is fetched while a region has accepted wrong clocks still changes
after the reset. `statement_that_closed_after_an_unwitnessed_restart_never_changes` shows it, and is
expected to fail. Keeping those periods closed is possible, but would book every later entry at the
wrong future time, for years if the clocks were years ahead. That is the state that a reset exists to
end, and an operator who prefers it can omit the reset.
