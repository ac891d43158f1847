# What the clients trust

## Replies

Forked workers of the 0.1.0 Python client inherited one TLS connection. One long run showed no wrong
reply in 12,000 reads; the fault shows in the first call after a fork. With 200 rounds of four workers
and one read each, 6 of 800 reads returned another worker's account, and 0 of 800 after the fix.

Connections and locks are now keyed by the process id. `os.register_at_fork` was rejected, because
servers that fork in C need not run its hooks.

Both clients also compare each reply with its request. A request id echoed in a header would cover
every route at once, but 0.1.0 servers lack it, and it would not detect a server that answers the right
request with the wrong record. The Rust client leaves the audit routes to the auditor, for which a
mismatch is a finding.

## Receipts in the Rust client

The auditor's verifier compares a receipt with a saved reply, which has no request in it, and its
crate depends on the client. The client therefore compares the decoded event with the request itself,
and shares `Receipt::verify` with the auditor. An administration command is compared by its id only.

A retired key verifies until the client has the set that retires it, so both clients read the member
sets with their first receipt, and again for a receipt once they are 2 s old ([bug 334](bugs/bug-334-receipt-of-retired-key.md)). That read may fail without failing the write: a
region that loses its quorum just after a commit would otherwise turn a verified outcome into an
unknown one. The benchmark opts out, because it verifies samples off the measured path.

## Currencies

The server used the `iso_currency` crate and the SDK the `iso4217` package, which had dropped BGN.
Pinning both would still leave two tables. `docs/currencies.csv` has the 170 currencies with decimals
of `iso_currency` 0.7.1, which 0.1.0 used, and a test pins the hash of those rows.

## Batches on a slow link

An HTTP/2 ping waits behind the request's body, so 8,192 rows at 10 Mbit/s exceeded the 400 ms ping
timeout on every attempt.

| Option | Failure |
|---|---|
| A longer ping timeout for batches | Every failover from a hung replica waits for it |
| Pings on a second connection | They share the bottleneck's queue |
| Count accepted writes as progress | Socket buffers and proxies accept a whole batch at once |
| Smaller batches | They do not help other callers, or several banks on one link |
| After one ping timeout, a connection without pings whose timeout grows with the body | Chosen |

Only the last was built. One run each, through a user-space relay that limits the uplink, on a busy
machine and with the development profile:

| `transfer import` | 0.1.0 | Now |
|---|---|---|
| 8,192 rows at 10 Mbit/s | All unknown after 10 s | 3.2 s |
| 8,192 rows at 1 Mbit/s | All unknown after 10 s | 35.8 s |
| 40,000 rows at 10 Mbit/s | | 8.7 s |
| 14 banks with 8,192 rows each, sharing 10 Mbit/s | | 26.8 s |

The abandoned first attempt's data still drains through the link. While batches are slow, a replica
that hangs is left only after 10 s plus the body's time at 256 kbit/s.
