# Bug 379: a batch that cancelled one id 8,192 times recorded 34 MB

**Found by** a model tester of access rights.

**How it showed.** Every item was `refunded`, but the chain had 8,191 rejected cancellations, each with the whole transfer. The bank was charged 1 MB.

**Cause.** The service proposed one cancellation for each item, and the limits ignored the transfer inside a cancellation.

**Fix.** A batch proposes each hold once, and a cancellation is charged for its transfer's text.

**Test.** `batch_that_repeats_an_id_records_one_cancellation`.

**Cost.** None.
