# One slow lookup took a whole pool, and an unread last chunk never timed out

**Found by** an independent test of the API's guards. A review of hyper's source found the second part.

**Symptom.** While one bank uploaded a lookup without `Content-Length`, other banks' lookups got 429. An
HTTP/2 reply of under 256 KiB that its client did not read kept its permit for ever.

**Cause.** An unknown length was charged as the route's limit, which equals the pool, and a client that holds
nothing is always admitted. A declared length of 8 MiB did the same. The rule also compared a share with what
was free before the request, instead of after it.

The write timeout belonged to the stream's task. hyper ends that task once it has passed the last chunk to h2,
for which one byte of window suffices.

**Fix.** A body is charged as it arrives, and no request takes more than half of what is free from the others.
Each connection tracks the chunks that outlive their task, and closes when one reply has had none written for
30 s.

Keeping the task until the chunk is written would reset only the stream, but would end every reply with a
frame and a packet of its own.

**Tests.** `one_lookup_of_any_length_leaves_half_of_its_pool` failed before, and
`unread_last_chunk_closes_its_connection_and_a_written_reply_does_not` fails if the connection's check is
disabled. Both are in `crates/http/tests/api/isolation.rs`.

**Cost.** Such a timeout also ends the other requests of its connection.
