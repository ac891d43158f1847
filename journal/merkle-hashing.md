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

## Not tried

Multi-buffer hashing (interleaved SHA-NI streams or AVX-512 lanes) could exceed the single-stream
bound above. It needs `unsafe` intrinsics or another dependency, and is the next step if a profile
shows `compress256` limiting throughput.
