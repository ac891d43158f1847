# State machine

## Problem

A region has 18 million accounts and up to 39 million open holds. Half of all credits go to two accounts. A snapshot must not pause execution, and memory must not follow the backlog.

The options below were compared by reasoning, except where a figure is given.

## Accounts

Rows are 32 bytes in opening order, in pages of 1,024, with a hash index of row numbers in 1,024 shards. That is about 800 MB for 18 million accounts. A single table would rehash for a large part of a second when it grows; a shard rehashes about 14,000 rows.

For snapshots and mirror scans:

- `fork` doubles page tables, stalls on them, and cannot run in a simulator.
- A persistent map costs several cache misses per lookup.
- Pages behind `Arc::make_mut` need an atomic operation and one more cache line per write.
- **Chosen:** a page is either owned or shared. Freezing shares all 17,600 pages, the first write to a page that is still shared copies 32 KiB, and the reader releases pages as it goes.

Each row carries the height of its last change in spare bits. That gives both the list of accounts that changed since the last seal, without a set, and a scan of everything that changed after any height.

The first index was `hashbrown`'s `HashTable<u32>`. A profile of a replay put 42% of the executor's time in its lookups: three cache misses in series (control bytes, slot, row), and no way to start them early. The index is now linear probing over slots that hold a fingerprint and a row number, and execution first touches the slots and then the rows of a whole parcel in loops without dependencies. With and without those loops, on a fully loaded machine, three alternating runs of the `measure_replay` example (18 million accounts, uniform traffic, hashing included) gave, in ns per transfer: a hold 534-814 against 1,703-1,826, a credit 403-564 against 1,309-1,686, and a release 229-377 against 691-1,307. The new index without the loops was not compared with the old one.

## Holds

Open holds are not in memory. They are resolved strictly in order, so the state keeps a cursor and reads each parcel back from the outbox. The outbox copies the transfers instead of pointing into the log: that costs 32 bytes per hold until the next snapshot after its release, and saves decoding a whole block to find a few holds in it.

A channel's Merkle leaf is a parcel of up to 256 holds, not one hold. Per-hold leaves would cost 150 ns of hashing and 64 bytes of stored nodes each, twice the size of the hold. Every hold, credit, refusal and refund is still its own leaf in its block, which is what a bank's proof uses.

## Overflow

The first guess was that a supply cap per region bounds every sum. It bounds `available`, but not `held`: money can go to another region, come back and be held again before the first hold is released. Nineteen rounds at the cap would overflow 64 bits and stop every replica. A hold is therefore rejected when the region's `held` would pass eight times the cap.

## Totals

Totals are running sums, because a head is made every 15 ms. Writing a snapshot and loading one both add up the real balances and compare.
