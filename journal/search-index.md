# The index behind listings and searches

## Problem

Listings by bank, account, time or reference, and the audit trail, must cost what their result costs
at any age, and add no work to execution. The tree of balances has no rejected transfers, references,
openings or commands.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| More keys in the tree of balances | Release 0.1 stored that tree without them, so old history would be silently omitted |
| An ordered map of accounts in the state | Work and memory on the executor |
| One key per reference for all banks | A search would decode other banks' segments, and its duration would reveal them |
| A second tree over the same segments, with the bank in each key | Chosen. Each level has its own length file, so it catches up by itself |

The accounts of a transfer that moved money are not indexed again: a reader unites both trees.

## Measurements

`reads_follow_the_result_and_not_the_history` counts the reads of queries with one result.

| Query | Index bytes, 1,000 blocks | 64,000 blocks |
|---|---|---|
| Transfers of a bank, or by reference | 8,786 | 33,295 |
| Of a bank in a period | 10,697 | 36,525 |
| Of an account | 13,878 | 41,776 |
| Accounts | 13,261 | 60,884 |
| Audit trail, all kinds | 34,202 | 115,216 |

Each decoded blocks of weight 1,038 in the short history, and 1,046 to 1,057 in the long one.

On a running cluster, from the page cache, on 32 cores at a load average near 100. The long history is
`scenarios/activity-long.toml`, and the short one the same with a backlog of 400,000. Each figure is the
range of three alternating runs' medians, each of 200 requests:

```sh
target/release/examples/measure_activity history/cluster.json sg:10:214286 --listings
```

| First page | 1.0 million transfers | 28.2 million |
|---|---|---|
| An unused reference | 0.7-0.9 ms | 0.7-1.6 ms |
| A quiet account, with a mean of 0.1 and of 1.9 transfers | 2.1-3.1 ms | 3.8-6.1 ms; p99 33-56 ms |
| 20 transfers of a bank from a time on | 1.8-2.6 ms | 1.4-3.2 ms |
| 1,000 | 5.3-8.1 ms | 5.4-8.5 ms |
| 8,192 | 47-56 ms | 42-46 ms |
| 1,000 accounts of a bank | 4.7-7.5 ms | 4.4-7.3 ms |
| The audit trail's 2 commands | 1.8-3.6 ms | 2.3-3.1 ms |

A scattered result costs the decoding of its segment, which is at least one block: hence the quiet account's
p99. Among 2 million distinct references, a search with one result took 6.0 ms (p99 15 ms) in Python.

## Cost

| History | Size of the tree |
|---|---|
| The long one, which has no references | 0.24 MB, against 88 MB for the tree of balances |
| 2 million transfers between two banks, each with its own reference | 7.5 bytes per transfer in the leaves |

Each higher level repeats those keys in somewhat fewer bytes, and 30 billion transfers have four or five
levels. An ISO 20022 payment has up to four ids. The index is not archived.

Building the long history's tree from nothing, as after an upgrade, took 15 s of CPU time for one region.

The first version added keys whenever the tree of balances advanced. The background work pauses in a drain,
but a bank that follows its feed advances that tree, and so would have built the search index too. In a drain
the keys are now left out. Afterwards the maintainer closes that lag first if it is shorter than the
remaining blocks, so that both trees share the scan again.

## Files of another history

No snapshot describes the search tree or the flow tables, so its fingerprint does not cover them. A foreign or stale file would silently omit matches, or give wrong sums.

| Option | Result |
|---|---|
| Their lengths and fingerprints in the snapshot's trailer | Rejected. An idle ledger of an earlier release writes no snapshot, so each restart would index all history again |
| The directory's owner tag in the length files | Not enough. A copy of the same directory from before a restore has the same tag |
| **A fingerprint of the files' ends in each length file, and a header hash in each leaf and table** | Chosen. The first ties the files to each other. The second ties them to the chain, also after a start has truncated them to its snapshot |

A start checks only the ends. The scrub derives each leaf and table again from the blocks, and each other node from its children, as it does for the tree of balances. That adds two scans of the blocks to a pass.

A cursor was only a position, which a restored region gives to another event, so the next page silently
skipped items. It now has the start of the root of the blocks up to its height. That costs one read of the
block tree for each of a page's two cursors.

No test of a whole replica fails if `scrub.rs` omits the search or flows stage; their verifiers are tested directly. The second hash of each
channel batch in `Files::append_channel_batch` is unmeasured.
