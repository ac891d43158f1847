# Timings of every endpoint and command

## The problem

Only the write path and the drain had been tuned. A request that nobody had timed could cost far more
than its size suggests, or grow with the history. Feeds and statements are in
[activity-index.md](activity-index.md).

## Method

A release build ran `dev up --replicas 3 --spares 1` on a 32-core AMD EPYC virtual machine that other
work kept at a load average of 10 to 30. One Python client sent one request at a time to the leader of
`sg`: up to 200 of each small kind, and 1 to 4 of each large one.

| History | Contents, from `account import` and `transfer import` |
|---|---|
| Small | 30,000 accounts and 30,000 transfers, a third of them to `fra` |
| Large | 3 million of each. The transfers fill about 370 blocks of 8,192 |

A route's figure is the CPU time of the serving process for each request, from its process CPU clock,
less its idle rate. A command's is its own CPU time from `wait4`. "Old" ids are drawn uniformly from the
whole history, and the files were in the page cache. Each figure is one run unless it has three values.
Repeated runs of one binary differed by up to 2 times, so only larger differences mean anything.

## What was wrong

All but the last fault have one cause: the unit of storage is a block, and code that needed one event
paid for all 8,192.

The old and new binaries ran alternately on the large history. CPU time is in ms.

| Fix | Request | Before | After |
|---|---|---|---|
| 1 and 2 | Resend of 8,192 old transfers | 34,923 | 1,495; 2,297 |
| | Resend of 1,024 | 5,463; 5,134; 5,118 | 863; 989; 1,128 |
| 1 | Shuffled resend of a cached batch, shared receipts | 52; 68; 56 | 28; 26; 31 |
| | Its reply | 7.5 MB | 1.3 MB |
| | The same in the Python SDK, on the client | 1,257 | 629 |
| 2 | Resend of 128 old transfers, mostly one in a block | 619; 600; 643 | 288; 312; 318 |
| | Lookup of one old id | 5.5; 6.2; 5.9 | 4.0; 3.9; 3.6 |
| | `GET /v1/transfers/{id}` | 10.7; 9.5; 10.2 | 6.4; 6.2; 5.4 |
| 2 and 3 | Resend of one old transfer | 10.2; 10.3; 10.8 | 3.7; 4.4; 3.9 |
| 4 | Lookup of 8,192 old ids at their destination | 444; 527; 445 | 290; 302; 276 |
| 5 | pacs.028 about 8,192 old payments | 1,031; 938; 1,423 | 587; 622; 645 |
| 6 | pacs.008 of one payment, with 16,000 banks | 4.2; 5.0; 5.3 | 3.2; 3.4; 2.9 |

1. **A resend was acknowledged in the order of its items.** A reader keeps 8 blocks, so every item
   decoded its block twice and hashed it once. The batch took longer than the client's timeout of 10 s,
   and each retry would have started the work again. It is now acknowledged in the order of the chain,
   which also merges the shared receipts of a shuffled batch.
2. **One event hashed its whole block.** Proofs already used the stored roots of 128-event subtrees.
   Receipts and small lookups now do too. The whole tree had a second job, which is to detect a rewritten
   block, so dropping it was not an option: the loader verifies the path of the event that is read, and
   the whole tree once a request reads a second event of the block.
3. **A small resend loaded its block for the lookup, and again for the receipt.** It now keeps it.
4. **Reading a decision visited every event of its block**, which is quadratic for a lookup. Parcels
   are now skipped by their length.
5. **A pacs.028 looked up its candidate ids in chunks**, each of which decoded every block again.
6. **Each ISO 20022 message compared the whole directory with the known banks.** It compares the counts.

A wrong guess: in the alternating runs, the new binary's lookup of 8,192 old ids took 643 to 709 ms
against 526 to 583, although that path had not changed. Six more runs in another order gave 453 to 896
against 468 to 955, with equal profiles. For new batches, the acknowledgement is under 1% of the profile.

## Routes

CPU time in ms. Rows with a fix have the later figure only for the large history, and the earlier one in
parentheses for the small. A commit or ReadIndex alone costs about 1 or 0.5 ms here, at one request
per block.

| Request | 1 item, small history | 1 item, large | 8,192 items, small | 8,192, large |
|---|---|---|---|---|
| Open, freeze, unfreeze, close, issue, redeem, transfer | 0.8 to 1.6 | 0.9 to 1.8 | | |
| `transfers/batch` | 1.4 | 1.5 | 65 | 60 |
| with shared receipts | 1.3 | 1.2 | 29 | 31 |
| with references of 140 bytes; with shared receipts too | | | 100; 63 | 101; 53 |
| resent at once; with shared receipts | | | 38; 15 | 37; 19 |
| `accounts/batch`; with shared receipts | 1.2; 1.3 | 1.2; 1.0 | 37; 15 | 44; 16 |
| `issuances/batch`; with shared receipts | 1.3; 1.3 | 1.2; 1.2 | 62; 26 | 53; 31 |
| `issuances/bulk` | 1.3 | 1.3 | 7 | 10 |
| `accounts/lookup` | 0.6 | 0.5 | 10 | 11 |
| `transfers/lookup` of missing ids | 0.6 | 0.6 | 5 | 12 |
| of consecutive old ids | (0.6) | 2.7 | 24 | 42 |
| of scattered old ids | (0.6) | 2.5 | 35 | 494 |
| of those at the destination | (0.8) | 1.6 | (120) | 187 |
| pacs.008 | 2.1 | 2.2 | 137 | 150 |
| pacs.028 | (0.7) | 2.5 | (72) | 410 |

| Read | Small history | Large | Large, cut off with 2 million holds |
|---|---|---|---|
| Account; remote account | 0.5; 0.5 to 0.7 | 0.2; 0.2 to 0.4 | Remote: 0.6 to 0.7 |
| Old transfer with its receipt | (9.0) | 4.3 | |
| Proof, local; cross-region | 2.3; 2.7 | 2.4; 2.2 | 3.1; 3.4 |
| Checkpoint, latest; old | 0.6; 0.1 | 0.5; 0.2 | Latest: 0.9 |
| Reconciliation; of one bank | 1.0; 1.0 | 0.7; 0.9 | 1.2; 1.4 |
| `status`; `metrics` | 0.1; 0.9 | 0.1; 0.7 | 0.1; 0.8 |
| `healthz`, `readyz`; `openapi.json` | 0.1; 0.5 | 0.1; 0.7 | |
| Directory, member sets, settings, credentials, recorded heads | 0.4 to 0.9 | 0.4 to 0.5 | |
| Audit head, statement | 0.4 to 0.5 | 0.5 | Head: 0.6 |
| Audit headers or consistency, for 1; for 256 | 0.3; 8 to 9 | 0.2 to 0.3; 8 to 9 | Headers: 0.5; 11 |
| A page of checkpoints; of blocks (670 KB); of the log (1 MB) | 2.0; 73; 3.1 | 2.9; 42; 2.8 | |
| An administration command | 1.6 | 1.1 | |

An enrollment took about 1 ms of wall time.

## Commands

On the large history. Starting the process through `timeout` takes 6 ms.

| Command | Input | CPU | Wall, on a busy machine |
|---|---|---|---|
| `account`, `transfer` and `iso20022 submit` | One item | 9 to 17 ms | 14 to 30 ms |
| `status`; `reconcile` | With or without 2 million holds | 60; 22 to 28 ms | 65; 26 to 39 ms |
| `admin`, except the next three rows | | 12 to 48 ms | 19 to 93 ms |
| `admin bank list` | 16,000 banks | 0.2 s | 0.2 s |
| `admin rotate-key` | 3 replicas | 0.09 s | 0.26 s |
| `admin add-replica` | 357 MB of log | 0.19 s | 8.5 s |
| `init`, `certificate`, `dev` faults, `audit verify-proof` | | 6 to 46 ms | 7 to 87 ms |
| `iso20022 submit` | 8,192 payments | 0.07 s | 0.23 s |
| `account import` | 30,000; 2.97 million rows | 0.14; 5.6 s | 0.3; 10.6 s |
| `transfer import` | 30,000; 1; 1.97 million rows | 0.25; 3.9; 9.3 s | 0.4; 7.7; 17.4 s |
| with `--dry-run`; `--receipts`; `--resume` | 100,000 rows | 0.35; 0.59; 0.57 s | 0.6; 1.2; 0.9 s |
| `audit verify-receipt`; with `--cluster` | 100,000 results | 0.43; 0.48 s | 0.4; 0.5 s |
| `audit watch --once`; again | About 350 checkpoints | 0.29; 0.12 s | 0.33; 0.07 s |
| `audit export`; again | 8 million events | 0.82; 0.09 s | 4.6; 0.1 s |
| `audit replay` | The same | 6.7 s | 3.8 s |
| `backup create`, unthrottled; again | 198 MB | 1.3; 0.04 s | 2.6; 0.07 s |
| `backup verify` | The same | 4.1 s | 4.1 s |
| `backup create --from-disk` | A few new blocks | 0.1 s | 0.1 s |
| `backup check`; `restore --whole-region` | 357 MB | 7.0 to 9.7; 8.9 s | 9.0 to 11.7; 9.2 s |

Not timed: `demo`, `bench`, `dev up` and `server`, which have their own measurements; `console`,
`audit verify-evidence`, `admin replace-replica` and `credential rotate`; and the `dev` commands that wipe,
isolate, corrupt or rewrite.

## Python SDK

The client's CPU time in ms, on the large history. Creating a client takes 16.

| Call | 1 item | 1,024 | 8,192 |
|---|---|---|---|
| `send_transfer`; with `receipt_file` | 2.4; 3.2 | | |
| `send_transfers` | 3.2 | 46 | 385 |
| `open_accounts` | 3.0 | 35 | 240 |
| `submit_iso20022` | 2.1 | 44 | 273 |
| The other single writes and reads | 1.8 to 3.6 | | |

## What remains

| Gap | Figure | Why it stays |
|---|---|---|
| An old event costs the decoding of its block | 1.3 to 2.5 ms for a full block, of which reading and checksums are about 15%. A large resend and `GET /v1/transfers/{id}` decode it twice | Decoding one subtree needs byte offsets in the block's record: a format change, and work for the executor on every block. It would gain at most 7 times |
| So a scattered lookup grows with the number of blocks that it touches | Extrapolated: over 10 s for 8,192 ids in 8,192 full blocks, which needs a history of 67 million | The same. Smaller lookups avoid the timeout |
| An administration command copies the credentials, and a directory change the directory | With 10,000 credentials and 16,000 banks, 5 to 6 ms for a command, and 0.9 ms for a status, which scans the expiries | Commands are rare, and a ledger has tens of credentials |
| pacs.008 costs 5 times as much as JSON with shared receipts | 18 µs for each payment of 600 bytes | The profile is flat: no function has 10% |
