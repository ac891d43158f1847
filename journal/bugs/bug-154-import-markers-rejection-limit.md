# Import markers used up the rejection limit

**Found by.** An independent test of the fixes of the clients.

**Symptom.** With a fixed budget of 10 rejections, five valid imports blocked all writes of the bank.

**Cause.** The fix of bug 24 added two markers to each import, and a marker is a rejected transfer.

**Fix.** The limiter counts a marker only as a write. The write and disk limits still bound a client
that imitates markers.

**Tests.** `markers_do_not_use_the_rejection_limit`.

**Cost.** A replica of an earlier release counts markers until it is upgraded.
