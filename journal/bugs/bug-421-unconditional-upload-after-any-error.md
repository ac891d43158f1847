# Any failed upload was repeated without its condition

**Found by** a model tester, by reading the code.

**Symptom.** None was observed. A second uploader could have replaced a verified object after its segments
were removed.

**Cause.** The fallback for stores without `If-None-Match` followed any error.

**Fix.** It follows only 501, with which a store says that it lacks the feature.

**Test.** `archive::tests::upload_is_unconditional_only_for_a_store_that_implements_no_condition` in the
server.

**Cost.** A store that refuses the header with another status gets no uploads, and is reported.
