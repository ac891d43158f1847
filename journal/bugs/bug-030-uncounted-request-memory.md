# One bank could exhaust a replica's memory

**Found by** an independent test of the API's guards.

**Symptom.** Each of three patterns took a replica past 640 MiB or 1 GiB, where its test stopped: unread
HTTP/2 refusals, bodies in one-byte chunks, and unread replies to batches of openings.

**Cause.** The limits counted admitted requests and the bytes of their bodies. A refusal counted nowhere. Each
chunk was kept with its read buffer. A reply can be 18 times as large as its request.

**Fix.** Each is now counted or not kept.

- Every request holds a permit of its connection's role until its reply is written. Beyond that share the
  connection is closed, because one more refusal would be one more unread reply. The share exceeds one
  connection's streams, so a single burst still gets 429.
- A body is copied into one buffer as it arrives.
- A batch or ISO 20022 message reserves its reply before it is submitted, so its 429 still means no effect. A
  charge afterwards would let concurrent batches through. A large reply to a read is charged when it exists.

The three patterns then peaked at 355, 126 and 265 MiB, in one run each of a debug build.

Reading the code showed siblings, which were closed without being reproduced: headers and targets that waiting
requests retained, large bodies of single writes, up to 400 KiB of incomplete headers or frames on each of
4,096 connections, and replies to `HEAD`, which have no body to keep a permit.

**Tests.** `unread_refusals_close_a_connection_of_their_bank_only` and
`unread_replies_to_batches_and_reads_count_by_their_size` in `crates/http/tests/api/isolation.rs` failed
before. `body_retains_none_of_its_chunks` is in `crates/http/src/guard.rs`.

**Cost.** A bank has at most 16 full batches with individual receipts in flight on one replica, instead of
about 26. Headers in HTTP/1.1 and frames in HTTP/2 have at most 32 KiB. Each request has a few more
allocations and locks, which were not timed.
