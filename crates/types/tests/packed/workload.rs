//! Seeded channel batches.

use rand::RngExt;
use rand::rngs::StdRng;
use zledger_types::*;

pub const SOURCE: RegionId = RegionId(0);
pub const DESTINATION: RegionId = RegionId(1);

const ACCOUNT_COUNT: u64 = 18_000_000;
const BANK_COUNT: u64 = 14;

/// The distribution of the holds' fields.
#[derive(Clone, Copy, Debug)]
pub enum Workload {
    /// As in `scenarios/reference.toml`: Zipf ranks, two hot accounts, and one time for a batch.
    Reference,
    /// Uniform accounts with 14 digits, and a time for each hold.
    Uniform,
    /// Extreme values, references, deadlines, time resets and masks.
    Irregular,
}

impl Workload {
    pub const ALL: [Self; 3] = [Self::Reference, Self::Uniform, Self::Irregular];

    pub fn draw_holds(self, count: usize, random: &mut StdRng) -> HoldBatch {
        let first_sequence = random.random_range(0..6_500_000);
        let mut holds = HoldBatch { first_sequence, ..HoldBatch::default() };
        let mut time_ms: u64 = 1_800_000_000_000;
        for offset in 0..count {
            time_ms = time_ms.wrapping_add_signed(match self {
                Self::Reference => 0,
                Self::Uniform => random.random_range(1..8),
                Self::Irregular => [0, 1, -86_400_000, 3_600_000][random.random_range(0..4)],
            });
            holds.push_hold(&self.draw_transfer(random), time_ms, ProtocolVersion::V4);
            if matches!(self, Self::Irregular) && random.random_bool(0.02) {
                holds.mask.get_or_insert_default().insert(offset as u8, Reason::Cancelled);
            }
        }
        holds
    }

    fn draw_transfer(self, random: &mut StdRng) -> Transfer {
        let currency_index = random.random_range(0..3);
        let mut transfer = Transfer {
            id: TransferId(random.random()),
            debit_account: self.draw_account(SOURCE, 0.1, random),
            credit_account: self.draw_account(DESTINATION, 0.5, random),
            amount: Amount::new(random.random_range(1..=10_000)).unwrap(),
            currency: ["SGD", "EUR", "USD"][currency_index].parse().unwrap(),
            reference: None,
            deadline_ms: None,
        };
        if matches!(self, Self::Irregular) {
            let amount = Amount::MAX.get() >> random.random_range(8..59);
            transfer.amount = Amount::new(amount).unwrap();
            transfer.reference = random.random_bool(0.3).then(|| "invoice 7".into());
            transfer.deadline_ms = random.random_bool(0.3).then(|| random.random());
        }
        transfer
    }

    fn draw_account(self, region: RegionId, hot_share: f64, random: &mut StdRng) -> AccountId {
        let (bank, number) = match self {
            Self::Reference => {
                // A log-uniform rank approximates a Zipf exponent of 0.99.
                let rank = match random.random_bool(hot_share) {
                    true => random.random_range(0..2),
                    false => (ACCOUNT_COUNT as f64).powf(random.random()) as u64 + 1,
                };
                let index = rank * 11_400_713 % ACCOUNT_COUNT;
                (1 + (index % BANK_COUNT) as u16, 1 + index / BANK_COUNT)
            }
            Self::Uniform => (
                random.random_range(1..=BANK_COUNT as u16),
                random.random_range(0..=AccountId::MAX_NUMBER),
            ),
            Self::Irregular => (
                BankId::MAX.0 >> random.random_range(0..14),
                AccountId::MAX_NUMBER >> random.random_range(0..48),
            ),
        };
        AccountId::new(region, BankId(bank), number).unwrap()
    }
}

/// Returns decisions on `holds` that refuse each with probability `refusal_share`.
pub fn draw_outcomes(holds: &HoldBatch, refusal_share: f64, random: &mut StdRng) -> OutcomeBatch {
    let count = holds.transfers.len() as u32;
    let offsets = (0..count).filter(|_| random.random_bool(refusal_share));
    let refusals = offsets.map(|offset| Refusal { offset, reason: Reason::AccountClosed });
    OutcomeBatch { first_sequence: holds.first_sequence, count, refusals: refusals.collect() }
}

pub fn create_plan(holds: &HoldBatch, outcomes: &OutcomeBatch) -> Option<ReleasePlan> {
    let next_hold =
        HoldLocation { channel_batch_index: 9, first_sequence: outcomes.get_end(), time_ms: 7 };
    ReleasePlan::new(outcomes, &holds.transfers, next_hold)
}

pub fn encode_commands(commands: Vec<Command>) -> Vec<u8> {
    encoding::Format::encode(&Block { commands, ..Block::default() })
}
