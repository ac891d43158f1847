# HTTP admission, batch parsing and client failover

Figures are from a release build on a shared 32-core VM (load average about 8), over TLS on loopback,
with the in-memory test backend and a server on one worker thread. Each is three runs of 2 s. They
measure the HTTP layer alone; the two variants ran one after the other, not alternately.

## Large batches must not delay single requests

One client sent 8,192-transfer batches back to back, each with an invalid last item, so that the
server parsed and validated all of it and called no backend. Another read one account every
millisecond.

| Batch parsing runs on | Read p50 (ms) | Read p99 (ms) | Items parsed per second (millions) |
|---|---|---|---|
| The async worker | 5.8, 5.3, 5.1 | 17.9, 8.8, 7.0 | 0.93, 1.10, 1.10 |
| A blocking thread (chosen) | 0.31, 0.57, 0.55 | 1.7, 1.7, 2.2 | 1.28, 1.18, 1.07 |

Up to 32 items stay on the worker, and at most 4 blocking threads run at once; neither number was
tuned. The client keeps batches on a second connection, so that a single request does not queue
behind megabytes in the same TCP stream. That was on in both rows and was not measured by itself.
Without batches, the one worker served 45,000 to 82,000 reads/s to 128 concurrent callers.

Errors name the field and value, which needs path tracking. The body is parsed without it, and again
with it only after a failure.

## One bank must not starve another

Considered, not built:

- One global limit: the first bank to flood takes all of it.
- A fixed limit for each bank: with 42 banks it is either too small for one bank's burst or too
  large in sum.

Chosen: a credential may hold at most as much as remains free. It needs no bank count. In the unit
test, four greedy clients converge to 200 each of 1,000. Its weakness is that clients which never
release keep what they took first (1/2, 1/4, ...), so a credential that holds nothing is always
admitted. The permit lives in the reply's buffer, so unread replies count against their owner.

## A hung replica must be told from a slow one

A timeout for each attempt, considered and not built, must be short for failover and long for a full
batch; when it is too short, every attempt is cancelled and resent, which adds load to a replica that
is already slow. HTTP/2 pings separate the two cases, and hyper sends them only while a connection
with open requests is silent. With a 100 ms interval and a 400 ms timeout, a read completed on the
next replica 9 to 20 ms after a kill and 545 to 573 ms after a pause (six runs). A false positive
costs a resend of the same id.

Followers name a dead leader until the election ends. The client therefore moves to the named leader
only once it has a connection to it, which it opens in the background.
