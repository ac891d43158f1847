//! On an upgraded ledger, each replica's copy of the ids and keys of the ISO 20022 payments that other
//! regions have recorded for its region's banks. A payment that shares none needs no remote lookup.
//!
//! A region records no further payment of a bank until the home region gives that the scope `any`. So
//! a copy stays complete while the bank has no recorded scope, or else until the next command.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures_channel::oneshot;
use serde::{Deserialize, Serialize};
use zledger_types::{
    Administration, BankId, DebitScope, Hash, LinkMode, PaymentLookup, Position, ProtocolVersion,
    RegionId,
};

use super::{Address, Call, CallInput, CallResult};
use crate::Ports;
use crate::checksummed_file::{load_large_checksummed_file, replace_checksummed_file};
use crate::context::Context;

const FILE_NAME: &str = "debit-keys";
const IDLE_INTERVAL_US: u64 = 500_000;
const BUSY_INTERVAL_US: u64 = 20_000;
const STORE_INTERVAL_US: u64 = 10_000_000;
const CALL_TIMEOUT_US: u64 = 5_000_000;

/// The last payment of the earlier pages.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DebitCursor {
    /// The number of readmissions that the callee had recorded. A later one can reuse positions.
    pub(crate) readmission_count: usize,
    pub(crate) position: Position,
}

/// The fingerprints of the next payments that a region has recorded for a bank of another region.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DebitPage {
    pub(crate) fingerprints: Vec<u64>,
    pub(crate) cursor: Option<DebitCursor>,
    pub(crate) is_last: bool,
}

/// Shortens a transfer id or a payment key. A collision only causes a remote lookup.
pub(crate) fn compute_fingerprint(bytes: [u8; 16]) -> u64 {
    let value = u128::from_le_bytes(bytes);
    (value >> 64) as u64 ^ value as u64
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct KeyCopy {
    fingerprints: BTreeSet<u64>,
    cursor: Option<DebitCursor>,
    /// This region's [`Administration::changed_height`] when it asked for the last page.
    complete_height: Option<u64>,
}

/// The copies, by the bank and the region that has debited it.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct DebitKeys(BTreeMap<(BankId, RegionId), KeyCopy>);

impl DebitKeys {
    /// Returns whether `region` is known to have no ISO 20022 payment of `bank` that matches `lookup`.
    pub fn excludes_lookup(
        &self,
        (bank, region): (BankId, RegionId),
        administration: &Administration,
        lookup: &PaymentLookup,
    ) -> bool {
        let keys = lookup.ids.iter().map(|id| id.0).chain(lookup.keys.keys().map(|key| key.0));
        self.find_complete_copy((bank, region), administration).is_some_and(|copy| {
            keys.map(compute_fingerprint).all(|it| !copy.fingerprints.contains(&it))
        })
    }

    fn find_complete_copy(
        &self,
        (bank, region): (BankId, RegionId),
        administration: &Administration,
    ) -> Option<&KeyCopy> {
        self.0.get(&(bank, region)).filter(|copy| match administration.debit_scopes.get(&bank) {
            None => copy.complete_height.is_some(),
            Some(DebitScope::Home) => copy.complete_height == Some(administration.changed_height),
            Some(_) => false,
        })
    }
}

struct PendingPage {
    bank: BankId,
    changed_height: u64,
    receiver: oneshot::Receiver<CallResult>,
}

/// Completes and stores the copies, with one call at a time to each region.
#[derive(Default)]
pub(super) struct DebitKeyFetcher {
    is_loaded: bool,
    calls: BTreeMap<RegionId, PendingPage>,
    /// By region: the bank of the last call that failed. The next one gets its turn.
    failed_banks: BTreeMap<RegionId, BankId>,
    next_poll_us: u64,
    /// The time at which the pages that are not stored yet are due.
    store_time_us: Option<u64>,
}

impl DebitKeyFetcher {
    /// Returns the time of the next poll.
    pub fn poll_calls(&mut self, context: &Context, ports: &impl Ports) -> Option<u64> {
        if context.genesis.protocol_version() >= ProtocolVersion::V4 {
            return None;
        }
        let now_us = ports.now().monotonic_us;
        if now_us < self.next_poll_us {
            return Some(self.next_poll_us);
        }
        let keys = context.call_actor.get().debit_keys;
        if !std::mem::replace(&mut self.is_loaded, true) {
            *keys.write() = load_keys(context).unwrap_or_default();
        }
        let has_completed = self.receive_pages(&keys, now_us);
        self.start_calls(context, &keys.read(), ports);
        let is_due = |it: &mut u64| *it <= now_us || (has_completed && self.calls.is_empty());
        if self.store_time_us.take_if(is_due).is_some() {
            let mut contents = Vec::new();
            postcard::to_extend(&(context.genesis.id(), &*keys.read()), &mut contents)
                .expect("a vector has no size limit");
            if let Err(error) =
                replace_checksummed_file(&*context.health.disk, FILE_NAME, &contents)
            {
                tracing::warn!(%error, "cannot store {FILE_NAME}");
                self.store_time_us = Some(now_us + STORE_INTERVAL_US);
            }
        }
        let interval_us = if self.calls.is_empty() { IDLE_INTERVAL_US } else { BUSY_INTERVAL_US };
        self.next_poll_us = now_us + interval_us;
        Some(self.next_poll_us)
    }

    /// Returns whether a page has completed its copy.
    fn receive_pages(&mut self, keys: &SharedDebitKeys, now_us: u64) -> bool {
        let mut has_completed = false;
        self.calls.retain(|&region, call| {
            match call.receiver.try_recv() {
                Ok(None) => return true,
                Ok(Some(CallResult::DebitKeys(page))) => {
                    let mut keys = keys.write();
                    let copy = keys.0.entry((call.bank, region)).or_default();
                    copy.fingerprints.extend(page.fingerprints);
                    copy.cursor = page.cursor;
                    copy.complete_height = page.is_last.then_some(call.changed_height);
                    has_completed |= page.is_last;
                    self.store_time_us.get_or_insert(now_us + STORE_INTERVAL_US);
                }
                _ => _ = self.failed_banks.insert(region, call.bank),
            }
            false
        });
        has_completed
    }

    fn start_calls(&mut self, context: &Context, keys: &DebitKeys, ports: &impl Ports) {
        let view = context.history.get_view();
        let administration = &view.administration;
        if administration.protocol_version < ProtocolVersion::V4 {
            return;
        }
        let directory = administration.get_directory(&context.genesis);
        for region in context.genesis.region_ids().filter(|&it| it != context.region()) {
            let peer = &view.peers[region.index()];
            let is_cut_off = peer.alarm.is_some() || peer.link.mode == LinkMode::Autonomous;
            if is_cut_off || self.calls.contains_key(&region) {
                continue;
            }
            let needs_copy = |bank| match administration.debit_scopes.get(&bank) {
                None => {
                    administration.debited_banks.get(&region).is_some_and(|it| it.contains(&bank))
                }
                Some(&scope) => scope == DebitScope::Home,
            };
            let banks = directory.list_banks().filter(|&(bank, home_region)| {
                home_region == context.region()
                    && needs_copy(bank)
                    && keys.find_complete_copy((bank, region), administration).is_none()
            });
            let (banks, failed_bank) = (Vec::from_iter(banks), self.failed_banks.remove(&region));
            // After the last bank has failed, the first waits for the idle interval.
            let Some(&(bank, _)) = banks.iter().find(|it| Some(it.0) > failed_bank) else {
                continue;
            };
            let cursor = keys.0.get(&(bank, region)).and_then(|copy| copy.cursor);
            let (to, (reply, receiver)) = (Address { region, replica: None }, oneshot::channel());
            let call = Call::ListDebitKeys(bank, cursor);
            ports.send(CallInput::Start { to, call, timeout_us: CALL_TIMEOUT_US, reply });
            let changed_height = administration.changed_height;
            self.calls.insert(region, PendingPage { bank, changed_height, receiver });
        }
    }
}

/// What the service reads, and [`DebitKeyFetcher`] writes.
pub(crate) type SharedDebitKeys = Arc<parking_lot::RwLock<DebitKeys>>;

fn load_keys(context: &Context) -> Option<DebitKeys> {
    let contents = load_large_checksummed_file(&*context.health.disk, FILE_NAME)?;
    let (ledger, keys): (Hash, _) = postcard::from_bytes(&contents).ok()?;
    (ledger == context.genesis.id()).then_some(keys)
}
