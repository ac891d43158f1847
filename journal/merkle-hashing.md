# SHA-256 on the Merkle hot path

## Problem

Each leaf costs one `hash_leaf` of about 50 bytes and, amortized, one `hash_children`: three SHA-256
compressions. The design calls both hundreds of millions of times, so any overhead around the
compressions counts. This came from the call count, not from a profile.

## Options

`cargo run --release -p zledger-merkle --example measure_hashing`, on one core of an AMD EPYC with
SHA-NI while other builds ran on the machine. Each cell is the range of five alternating rounds.

| Operation | Streaming `Sha256` | Stack padding and `compress256` | Bare chained compressions |
|---|---|---|---|
| 50-byte leaf (1 block) | 70-74 ns | 55-59 ns | 44-48 ns |
| Interior node (2 blocks) | 116-126 ns | 94-104 ns | 88-96 ns (twice the above) |

With stack padding, over 1,024 leaves, `compute_root` takes 96-103 ns per leaf and
`MemoryTree::from_leaves` 96-101 ns. `Frontier::push` takes 99-104 ns.

## Choice

Stack padding saves about 20% on both operations with one short safe function, and a test compares
it with the streaming API at every input length up to 255 bytes.

`from_leaves` hashes level by level, so consecutive hashes are independent and could overlap in the
CPU. It measured within noise of the recursive `compute_root`, which therefore stays recursive and
needs no scratch buffer.

A leaf of 55 bytes or more needs a second compression, so frequent leaves should encode in 54.

## Sixteen messages at once

SHA-256 was 16% of the executor during a replay. `LeafHasher` and `from_leaves` now collect 16 padded
messages and hash them in the lanes of AVX-512 registers, where the CPU has those. One round on a busy
Zen 5 machine:

| Operation | SHA-NI, one message | AVX-512, 16 messages |
|---|---|---|
| 50-byte leaf | 64 ns | 30 ns |
| Interior node | 106 ns | 48 ns |

The estimate from instruction counts had been a factor of 4. Rust has no safe call into a function whose
CPU feature is detected at run time, so the module has three `unsafe` expressions.

The machines that ran the reference scenario lack AVX-512, so those figures do not include this gain.
Interleaving two SHA-NI streams would serve them, and was not tried.
