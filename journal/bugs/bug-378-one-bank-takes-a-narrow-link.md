# Bug 378: one bank's largest batches took a whole narrow link

**Found by** a model tester of the limits.

**How it showed.** On a link of 20 Mbit/s, batches with details were accepted at twice the link's rate, and other banks' transfers waited behind them.

**Cause.** The peak schedule capped a batch's cost at the 1.5 s in which it must be proposed, and forgot the excess.

**Fix.** The excess, up to a minute, delays the bank's next batch, which gets 429 with that `Retry-After`. Its small requests continue. So do its local batches, which the first version refused too, as a model tester found.

**Test.** `largest_batches_get_a_quarter_of_a_narrow_link`, `excess_on_a_narrow_link_refuses_no_local_batch`.

**Cost.** None within the stated rate.
