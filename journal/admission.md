# One outcome per key

## Problem

`(bank, id)` must have one outcome forever, rejections included. A region sees 259 million keys on a peak day, so the index is on disk, and a lookup can stall on a page read. Two requests with one key can arrive at different replicas at once, across a leader change.

## Options

These were compared by reasoning. Only the last was built.

- **Execution looks every key up.** Simple, but all seven replicas pay for every lookup, about 1 us each when the filters are cached, and a page read stalls every transfer behind it.
- **Every replica looks keys up in a stage ahead of execution.** This was the starting design. It removes the stall, but keeps the sevenfold cost, adds a thread to the write path, and puts duplicates into the permanent log, where a retry storm costs disk space forever.
- **The receiving replica looks up, and the leader closes the gap.** The lookup reports the height that it covered. The leader keeps only the keys that it proposed itself, and checks those above that height. A lookup from below the start of its table is refused, and repeated after a ReadIndex.

## Why the last

One replica reads the index per request, and clients can spread that work. The log has no duplicate, so the state machine holds no ids at all, and a resend writes nothing. A new, duplicate and conflicting request all take one path afterwards: wait for the height, read the event at the position, and compare the bodies.

The cost is that uniqueness rests on the leader and on the receiving replica's index, and followers do not check it again. Index pages are checksummed, so damage gives an error and never a miss.

## Details that were not obvious

- The table's floor is the end of the log when the leadership began, not the term's first index. The two differ if a leader stops and resumes accepting proposals within one term.
- A resend must show the current status. A lagging replica that finds the key would otherwise answer `held` after the client has seen `settled`. So a submission of known keys waits for a ReadIndex, and any other waits for a block that was proposed after it arrived.
- One hash table of 700,000 keys would pause the leader when it grows. The table is a queue of fixed tables of 14,336 keys, and a lookup visits only those that end above its covered height: usually one.
- The index stores a keyed 64-bit hash and a position, 13.5 bytes per key. The log confirms each match, which a resend must read anyway for its receipt.
