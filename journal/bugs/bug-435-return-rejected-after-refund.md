# Bug 435: a return was rejected after the refund that made room for it

**Found by** a model tester, with a checker that orders events by the chain.

**How it showed.** A held return was cancelled at height 55, and the next one was `exceeds_original` at height 56.

**Cause.** The rejection counted the held return as of its lookup, and nothing repeated that lookup.

**Fix.** Such a rejection is submitted on the condition that no block above the lookup may refund a return. The leader knows that of
a cancellation and an expiry, and assumes it of any refusal. Otherwise the returns are read again.

**Test.** `return_is_not_rejected_after_the_cancellation_of_an_earlier_one`.

**Cost.** While every block has a refusal, such a return gets 503 after 16 attempts. A leader of release 0.4 ignores the condition.
