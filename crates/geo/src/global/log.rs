//! The global log, as consensus reads it back.
//!
//! Committed entries are not kept. Each is rebuilt from its checkpoint, in a form from which
//! [`Checkpoint::derive`] gives that checkpoint again.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use zledger_consensus::{Entry, LogSource};
use zledger_types::encoding::Format;
use zledger_types::view::RegionView;
use zledger_types::{Checkpoint, CheckpointProposal, Cut, GlobalEntry};

use crate::GatewayStore;

/// Clones share the view, because consensus owns its log source.
#[derive(Clone)]
pub(super) struct GlobalLog<S> {
    pub store: S,
    view: Arc<Mutex<Arc<RegionView>>>,
}

impl<S: GatewayStore> GlobalLog<S> {
    pub fn new(store: S, view: Arc<RegionView>) -> Self {
        Self { store, view: Arc::new(Mutex::new(view)) }
    }

    pub fn set_view(&self, view: Arc<RegionView>) {
        *self.lock_view() = view;
    }

    pub fn get_view(&self) -> Arc<RegionView> {
        self.lock_view().clone()
    }

    /// Returns the part of `cut` that every region can verify and merge into its chain, if any.
    ///
    /// Above a base, the chains have different forks of the faulty region, perhaps with different
    /// keys. Each keeps the head that it has, so a cut must show the region as stopped and omit it.
    pub fn select_mergeable(&self, mut cut: Cut) -> Option<Cut> {
        if self.lock_view().global.base.number == 0 {
            return Some(cut);
        }
        let stopped = cut.list_stopped_regions();
        stopped.iter().for_each(|region| cut.0[region.index()] = None);
        (!stopped.is_empty() && cut.list_stopped_regions() == stopped).then_some(cut)
    }

    /// Returns the cut of the checkpoint that proposing `cut` after the stored entries would give.
    pub fn merge_cut(&self, cut: &Cut) -> Cut {
        let view = self.lock_view();
        let committed = view.global.latest_checkpoint.iter().map(|checkpoint| &checkpoint.cut);
        let proposals = view.global.uncommitted.iter().filter_map(|entry| entry.proposal.as_ref());
        let mut merged = Cut::new(cut.0.len());
        for cut in committed.chain(proposals.map(|proposal| &proposal.cut)).chain([cut]) {
            cut.iter().for_each(|certified| merged.raise_head(certified));
        }
        merged
    }

    /// Returns the `time_ms` of the checkpoint that the last stored entry gives.
    pub fn get_last_time_ms(&self) -> u64 {
        let view = self.lock_view();
        let committed = view.global.latest_checkpoint.iter().map(|checkpoint| checkpoint.time_ms);
        let proposals = view.global.uncommitted.iter().filter_map(|entry| entry.proposal.as_ref());
        committed.chain(proposals.map(|proposal| proposal.time_ms)).max().unwrap_or(0)
    }

    fn lock_view(&self) -> MutexGuard<'_, Arc<RegionView>> {
        self.view.lock().expect("only the gateway's thread locks the view")
    }

    fn read_entry(&self, index: u64) -> io::Result<GlobalEntry> {
        let view = self.get_view();
        let Some(offset) = index.checked_sub(view.global.get_checkpoint_number() + 1) else {
            let checkpoint = self.store.read_checkpoint(index)?;
            let is_placeholder = checkpoint.is_placeholder();
            let Checkpoint { term, time_ms, cut, .. } = checkpoint;
            // A long run of them would otherwise cost a lagging region a verification each.
            if is_placeholder && index > 1 && self.store.prepare_checkpoint(index - 1) {
                let previous = self.store.read_checkpoint(index - 1)?;
                if (previous.time_ms, &previous.cut) == (time_ms, &cut) {
                    return Ok(GlobalEntry { term, proposal: None });
                }
            }
            let proposal =
                self.select_mergeable(cut).map(|cut| CheckpointProposal { time_ms, cut });
            return Ok(GlobalEntry { term, proposal });
        };
        let entry = view.global.uncommitted.get(offset as usize).cloned();
        entry.ok_or_else(|| io::Error::other(format!("global entry {index} is not stored")))
    }
}

impl<S: GatewayStore> LogSource for GlobalLog<S> {
    fn read_entries(
        &self,
        first_index: u64,
        end_index: u64,
        max_bytes: u64,
    ) -> io::Result<Vec<Entry>> {
        let (mut entries, mut byte_count) = (Vec::new(), 0);
        let is_loaded = |&index: &u64| index == first_index || self.prepare_term(index);
        for index in (first_index..end_index).take_while(is_loaded) {
            let GlobalEntry { term, proposal } = self.read_entry(index)?;
            let payload = proposal.map(|proposal| proposal.encode()).unwrap_or_default();
            byte_count += (size_of::<Entry>() + payload.len()) as u64;
            if byte_count > max_bytes && !entries.is_empty() {
                break;
            }
            entries.push(Entry { index, term, payload: payload.into(), ..Entry::default() });
        }
        Ok(entries)
    }

    fn get_term(&self, index: u64) -> io::Result<u64> {
        Ok(self.read_entry(index)?.term)
    }

    fn prepare_entries(&self, first_index: u64, _end_index: u64) -> bool {
        self.prepare_term(first_index - 1) && self.prepare_term(first_index)
    }

    fn prepare_term(&self, index: u64) -> bool {
        let checkpoint_number = self.lock_view().global.get_checkpoint_number();
        !(1..=checkpoint_number).contains(&index) || self.store.prepare_checkpoint(index)
    }
}

/// Returns `None` if `entry` is not one that a global leader creates.
pub(super) fn decode_entry(entry: &Entry) -> Option<GlobalEntry> {
    let proposal = (!entry.payload.is_empty()).then(|| CheckpointProposal::decode(&entry.payload));
    let proposal = proposal.transpose().ok()?;
    entry.context.is_empty().then_some(GlobalEntry { term: entry.term, proposal })
}
