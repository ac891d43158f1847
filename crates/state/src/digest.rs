//! The sum of the SipHash-1-3 values of rows, several of which are hashed at once in SIMD lanes.
//!
//! Each changed row is hashed twice between two signing points. The library hashes one message at a
//! time, which is bound by the latency of its rounds. See `journal/batch-drain.md`.

/// The number of messages that are hashed together.
const LANE_COUNT: usize = 32;
const WORD_COUNT: usize = 4;

/// The little-endian words of a 32-byte message.
pub(crate) type Message = [u64; WORD_COUNT];
type Lanes = [u64; LANE_COUNT];
/// The messages by word, and then by lane.
type MessageColumns = [Lanes; WORD_COUNT];

/// A wrapping sum of 128-bit SipHash-1-3 values with the key 0.
#[derive(Clone, Default)]
pub(crate) struct DigestSum {
    sum: u128,
    /// The first `pending_count` lanes are not in `sum` yet.
    pending: MessageColumns,
    pending_count: usize,
}

impl DigestSum {
    #[inline]
    pub fn add_message(&mut self, message: Message) {
        self.add_message_if(true, message);
    }

    /// Has no branch on `condition`.
    #[inline]
    pub fn add_message_if(&mut self, condition: bool, message: Message) {
        for (lanes, word) in self.pending.iter_mut().zip(message) {
            lanes[self.pending_count] = word;
        }
        self.pending_count += usize::from(condition);
        if self.pending_count == LANE_COUNT {
            self.hash_pending();
        }
    }

    /// Returns the sum, and resets it to 0.
    pub fn take_sum(&mut self) -> u128 {
        self.hash_pending();
        std::mem::take(&mut self.sum)
    }

    fn hash_pending(&mut self) {
        let [low, high] = hash_with_best_instructions(&self.pending);
        let digests = low.iter().zip(&high).take(std::mem::take(&mut self.pending_count));
        let digests = digests.map(|(&low, &high)| u128::from(high) << 64 | u128::from(low));
        self.sum = digests.fold(self.sum, u128::wrapping_add);
    }
}

#[allow(unsafe_code, reason = "no safe call can depend on a CPU feature detected at run time")]
fn hash_with_best_instructions(columns: &MessageColumns) -> [Lanes; 2] {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512vl") {
        // SAFETY: the CPU has the feature that the function enables.
        return unsafe { hash_with_avx512(columns) };
    } else if is_x86_feature_detected!("avx2") {
        // SAFETY: the CPU has the feature that the function enables.
        return unsafe { hash_with_avx2(columns) };
    }
    hash_columns(columns)
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512vl")]
fn hash_with_avx512(columns: &MessageColumns) -> [Lanes; 2] {
    hash_columns(columns)
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2")]
fn hash_with_avx2(columns: &MessageColumns) -> [Lanes; 2] {
    hash_columns(columns)
}

/// Returns the low and the high half of each digest. The compiler vectorizes the loop with the
/// instructions of the caller.
#[inline(always)]
fn hash_columns(columns: &MessageColumns) -> [Lanes; 2] {
    let (mut low, mut high) = ([0; LANE_COUNT], [0; LANE_COUNT]);
    for lane in 0..LANE_COUNT {
        let mut state = SipState::INITIAL;
        for lanes in columns {
            state.compress_word(lanes[lane]);
        }
        // The last word has the length in bytes.
        state.compress_word((size_of::<Message>() as u64) << 56);
        state.0[2] ^= 0xee;
        low[lane] = state.extract_word();
        state.0[1] ^= 0xdd;
        high[lane] = state.extract_word();
    }
    [low, high]
}

struct SipState([u64; 4]);

impl SipState {
    /// The state for the key 0 and an output of 128 bits.
    const INITIAL: Self = Self([
        u64::from_be_bytes(*b"somepseu"),
        u64::from_be_bytes(*b"dorandom") ^ 0xee,
        u64::from_be_bytes(*b"lygenera"),
        u64::from_be_bytes(*b"tedbytes"),
    ]);

    #[inline(always)]
    fn compress_word(&mut self, word: u64) {
        self.0[3] ^= word;
        self.run_round();
        self.0[0] ^= word;
    }

    #[inline(always)]
    fn extract_word(&mut self) -> u64 {
        self.run_round();
        self.run_round();
        self.run_round();
        self.0[0] ^ self.0[1] ^ self.0[2] ^ self.0[3]
    }

    #[inline(always)]
    fn run_round(&mut self) {
        let [v0, v1, v2, v3] = self.0;
        let (v0, v2) = (v0.wrapping_add(v1), v2.wrapping_add(v3));
        let (v1, v3) = (v1.rotate_left(13) ^ v0, v3.rotate_left(16) ^ v2);
        let (v0, v2) = (v0.rotate_left(32).wrapping_add(v3), v2.wrapping_add(v1));
        self.0 = [v0, v1.rotate_left(17) ^ v2, v2.rotate_left(32), v3.rotate_left(21) ^ v0];
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use siphasher::sip128::SipHasher13;

    use super::*;

    #[test]
    fn sum_of_any_message_count_equals_that_of_the_library() {
        let (mut random, mut sum) = (StdRng::seed_from_u64(1), DigestSum::default());
        for message_count in 0..=3 * LANE_COUNT {
            let mut expected = 0_u128;
            for _ in 0..message_count {
                let message: Message = random.random();
                let digest = SipHasher13::new().hash(message.map(u64::to_le_bytes).as_flattened());
                expected = expected.wrapping_add(digest.as_u128());
                sum.add_message(message);
                sum.add_message_if(false, random.random());
            }
            assert_eq!(sum.take_sum(), expected, "{message_count} messages");
        }
    }

    #[allow(unsafe_code, reason = "no safe call can depend on a CPU feature detected at run time")]
    fn hash_with_each_instruction_set(columns: &MessageColumns) -> Vec<(&str, [Lanes; 2])> {
        let mut digests = vec![
            ("portable", hash_columns(columns)),
            ("best", hash_with_best_instructions(columns)),
        ];
        #[cfg(target_arch = "x86_64")]
        {
            if is_x86_feature_detected!("avx2") {
                // SAFETY: the CPU has the feature that the function enables.
                digests.push(("avx2", unsafe { hash_with_avx2(columns) }));
            }
            if is_x86_feature_detected!("avx512vl") {
                // SAFETY: the CPU has the feature that the function enables.
                digests.push(("avx512vl", unsafe { hash_with_avx512(columns) }));
            }
        }
        digests
    }

    #[test]
    fn each_available_instruction_set_gives_the_digests_of_the_library() {
        let mut random = StdRng::seed_from_u64(1);
        let extremes = [0, u64::MAX].map(|word| [[word; LANE_COUNT]; WORD_COUNT]);
        for columns in extremes.into_iter().chain((0..100).map(|_| random.random())) {
            let expected: [_; LANE_COUNT] = std::array::from_fn(|lane| {
                let message = columns.map(|lanes| lanes[lane].to_le_bytes());
                SipHasher13::new().hash(message.as_flattened())
            });
            let expected = [expected.map(|it| it.h1), expected.map(|it| it.h2)];
            for (instruction_set, digests) in hash_with_each_instruction_set(&columns) {
                assert_eq!(digests, expected, "{instruction_set}");
            }
        }
    }
}
