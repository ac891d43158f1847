//! SHA-256 of 16 messages at once, one in each 32-bit lane of an AVX-512 register.
//!
//! The SHA instructions hash one message, and each round waits for the previous one. See
//! `journal/merkle-hashing.md`.

#![allow(
    unsafe_code,
    reason = "no safe call can enable a CPU feature that is detected at run time"
)]

use std::arch::x86_64::*;
use std::array::from_fn;
use std::mem::transmute;

use super::{INITIAL_STATE, LANE_COUNT, Message};

/// FIPS 180-4, section 4.2.2.
const ROUND_CONSTANTS: [u32; 64] = [
    0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
    0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
    0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
    0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
    0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
    0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
    0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
    0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2,
];

/// Truth tables of the three-input logic instruction.
const XOR: i32 = 0x96;
const CHOOSE: i32 = 0xca;
const MAJORITY: i32 = 0xe8;

/// Returns the digests of the padded `messages`, or `None` if the CPU lacks AVX-512.
pub(super) fn hash_lanes<const BLOCK_COUNT: usize>(
    messages: &[Message<BLOCK_COUNT>; LANE_COUNT],
) -> Option<[[u8; 32]; LANE_COUNT]> {
    let is_supported = is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512bw");
    // SAFETY: the CPU has both features that the function enables.
    is_supported.then(|| unsafe { compute_digests(messages) })
}

#[target_feature(enable = "avx512f,avx512bw")]
fn compute_digests<const BLOCK_COUNT: usize>(
    messages: &[Message<BLOCK_COUNT>; LANE_COUNT],
) -> [[u8; 32]; LANE_COUNT] {
    let mut state = INITIAL_STATE.map(|word| _mm512_set1_epi32(word as i32));
    for blocks in (0..BLOCK_COUNT).map(|index| from_fn(|lane| messages[lane][index])) {
        // SAFETY: both types are 1,024 bytes without padding, and any bits are valid in both.
        let blocks = unsafe { transmute::<[[u8; 64]; 16], [__m512i; 16]>(blocks) };
        compress_blocks(&mut state, interleave_words(blocks));
    }
    // SAFETY: both types are 512 bytes without padding, and any bits are valid in both.
    unsafe { transmute::<[__m512i; 8], [[u8; 32]; LANE_COUNT]>(interleave_words(state)) }
}

/// Transposes a matrix of `N` rows of 16 words, and reverses the bytes of each word.
#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn interleave_words<const N: usize>(mut rows: [__m512i; N]) -> [__m512i; N] {
    let low = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
    let high = _mm512_add_epi32(low, _mm512_set1_epi32(8));
    for _ in 0..N.ilog2() {
        let previous = rows;
        for index in 0..N / 2 {
            let (first, second) = (previous[index], previous[index + N / 2]);
            rows[2 * index] = _mm512_permutex2var_epi32(first, low, second);
            rows[2 * index + 1] = _mm512_permutex2var_epi32(first, high, second);
        }
    }
    let byte_order = _mm512_set4_epi32(0x0c0d_0e0f, 0x0809_0a0b, 0x0405_0607, 0x0001_0203);
    for row in &mut rows {
        *row = _mm512_shuffle_epi8(*row, byte_order);
    }
    rows
}

/// FIPS 180-4, section 6.2.2, with the last 16 words of the schedule in `words`.
#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn compress_blocks(state: &mut [__m512i; 8], mut words: [__m512i; 16]) {
    use std::arch::x86_64::{
        _mm512_add_epi32 as add, _mm512_ror_epi32 as rotate, _mm512_srli_epi32 as shift,
        _mm512_ternarylogic_epi32 as combine,
    };

    let mut variables = *state;
    for (pass, constants) in ROUND_CONSTANTS.as_chunks::<16>().0.iter().enumerate() {
        // Constant indexes keep `words` in registers.
        macro_rules! run_rounds {
            ($($index:literal)*) => {$(
                if pass > 0 {
                    let (x, y) = (words[($index + 1) % 16], words[($index + 14) % 16]);
                    let sigma_0 = combine::<XOR>(rotate::<7>(x), rotate::<18>(x), shift::<3>(x));
                    let sigma_1 = combine::<XOR>(rotate::<17>(y), rotate::<19>(y), shift::<10>(y));
                    let sum = add(words[$index], words[($index + 9) % 16]);
                    words[$index] = add(add(sum, sigma_0), sigma_1);
                }
                let [a, b, c, d, e, f, g, h] = variables;
                let input = add(h, add(words[$index], _mm512_set1_epi32(constants[$index] as i32)));
                let sum_1 = combine::<XOR>(rotate::<6>(e), rotate::<11>(e), rotate::<25>(e));
                let sum_0 = combine::<XOR>(rotate::<2>(a), rotate::<13>(a), rotate::<22>(a));
                let t_1 = add(add(input, combine::<CHOOSE>(e, f, g)), sum_1);
                let t_2 = add(sum_0, combine::<MAJORITY>(a, b, c));
                variables = [add(t_1, t_2), a, b, c, add(d, t_1), e, f, g];
            )*};
        }
        run_rounds!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
    }
    for (word, variable) in state.iter_mut().zip(variables) {
        *word = add(*word, variable);
    }
}
