//! A naive ledger for one region, which knows every account at every height.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::RngExt;
use rand::rngs::StdRng;
use zledger_mirror::AccountScan;
use zledger_types::*;

const BANK_COUNT: u64 = 14;
/// The first seal, at which the initial accounts exist.
pub const INITIAL_HEIGHT: u64 = 1;

/// Accounts are identified by their index in opening order.
#[derive(Clone)]
pub struct Model {
    region: RegionId,
    initial_count: u64,
    pub account_count: u64,
    pub height: u64,
    accounts_height: u64,
    /// Distinguishes the roots of the seals after each restore.
    pub restore_count: u8,
    readmissions: Option<Box<ReadmissionSummary>>,
    /// Every value after [`INITIAL_HEIGHT`], by index and height.
    history: BTreeMap<(u64, u64), Account>,
    /// The index of the account that changed last.
    pub last_changed_index: u64,
}

/// Interleaves the banks, so that opening order differs from id order.
pub fn create_id(region: RegionId, index: u64) -> AccountId {
    AccountId::new(region, BankId((1 + index % BANK_COUNT) as u16), index / BANK_COUNT * 7).unwrap()
}

fn create_initial_account(region: RegionId, index: u64) -> Account {
    let random = index.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    Account {
        id: create_id(region, index),
        currency: Currency::try_from(if random >> 60 == 0 { 840 } else { 978 }).unwrap(),
        status: AccountStatus::Open,
        available: random >> 37,
        held: 0,
    }
}

impl Model {
    pub fn new(region: RegionId, initial_count: u64) -> Self {
        Self {
            region,
            initial_count,
            account_count: initial_count,
            height: INITIAL_HEIGHT,
            accounts_height: INITIAL_HEIGHT,
            restore_count: 0,
            readmissions: None,
            history: BTreeMap::new(),
            last_changed_index: 0,
        }
    }

    /// Opens or changes up to `change_count` accounts, of which a few are hot.
    pub fn signing_point(&mut self, change_count: usize, random: &mut StdRng) -> AccountChanges {
        let previous_height = self.height;
        self.height += random.random_range(1..4);
        let mut accounts = BTreeMap::new();
        for _ in 0..change_count {
            let end = if random.random_bool(0.1) { 5 } else { u64::MAX };
            let index = random.random_range(0..=self.account_count.min(end));
            self.account_count = self.account_count.max(index + 1);
            let statuses = [AccountStatus::Open, AccountStatus::Frozen, AccountStatus::Closed];
            let account = Account {
                status: statuses[random.random_range(0..3)],
                available: random.random::<u64>() >> random.random_range(0..64),
                held: random.random_range(0..2) * random.random_range(0..1_000_000_u64),
                ..create_initial_account(self.region, index)
            };
            self.history.insert((index, self.height), account);
            accounts.insert(index, account);
            (self.accounts_height, self.last_changed_index) = (self.height, index);
        }
        let accounts = accounts.into_values().collect();
        AccountChanges { previous_height, height: self.height, accounts }
    }

    /// Continues this backup in epoch 1 at `start_height`, without changing an account.
    pub fn start_epoch(&mut self, start_height: u64) {
        let base = TreeHead { size: self.height, root: self.compute_root() };
        self.readmissions = Some(Box::new(ReadmissionSummary {
            epochs: vec![EpochStart { region: self.region, epoch: 1, base, start_height }],
            shortfalls: BTreeMap::new(),
            abandoned_counts: BTreeMap::new(),
        }));
        self.restore_count += 1;
        self.height = start_height;
    }

    pub fn get_account(&self, index: u64, height: u64) -> Option<Account> {
        let changed = self.history.range((index, 0)..=(index, height)).next_back();
        let is_initial = index < self.initial_count && height >= INITIAL_HEIGHT;
        (changed.map(|(_, account)| *account))
            .or_else(|| is_initial.then(|| create_initial_account(self.region, index)))
    }

    pub fn create_scan(&self, since_height: u64) -> AccountScan {
        let changed: BTreeMap<_, _> = (self.history.iter())
            .filter(|((_, height), _)| *height > since_height)
            .map(|(&(index, _), &account)| (index, account))
            .collect();
        let region = self.region;
        let accounts: Box<dyn Iterator<Item = Account> + Send> = match since_height {
            0 => Box::new((0..self.account_count).map(move |index| {
                changed
                    .get(&index)
                    .copied()
                    .unwrap_or_else(|| create_initial_account(region, index))
            })),
            _ => Box::new(changed.into_values()),
        };
        AccountScan { since_height, height: self.height, accounts }
    }

    pub fn compute_root(&self) -> Hash {
        let mut root = Hash([self.restore_count; 32]);
        root.0[..8].copy_from_slice(&self.height.to_le_bytes());
        root
    }

    pub fn create_head(&self, time_ms: u64) -> Arc<CertifiedHead> {
        let head = Head {
            region: self.region,
            blocks: TreeHead { size: self.height, root: self.compute_root() },
            time_ms,
            accounts_height: self.accounts_height,
            totals: BTreeMap::new(),
            channels: Vec::new(),
            checkpoints: TreeHead::default(),
            readmissions: self.readmissions.clone(),
            concealment: None,
        };
        Arc::new(CertifiedHead { head, signatures: Vec::new() })
    }
}
