//! Global checkpoints, and the equations that they satisfy.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::encoding::{Format, Tag};
use crate::{
    CertifiedHead, ChannelSummary, Currency, Genesis, Hash, Head, ProtocolVersion, RegionId, Tally,
};

/// One certified head per region, indexed by region. A region without one is at its empty state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut(pub Vec<Option<Arc<CertifiedHead>>>);

/// The transfers of one currency from one region to another: `sent = credited + refunded + open`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Corridor {
    /// The payers' region.
    pub source: RegionId,
    /// The payees' region.
    pub destination: RegionId,
    /// The currency.
    pub currency: Currency,
    /// Acknowledged as held.
    pub sent: Tally,
    /// Credited at the destination.
    pub credited: Tally,
    /// Refunded at the source.
    pub refunded: Tally,
    /// Neither yet.
    pub open: Tally,
}

/// The money of one currency in all regions: `available + in_flight = issued - redeemed`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct GlobalTotals {
    /// The sum of all issuances.
    pub issued: u128,
    /// The sum of all redemptions.
    pub redeemed: u128,
    /// The sum of the accounts' `available`.
    pub available: u128,
    /// The sum of the accounts' `held`, which includes credits that are not yet released.
    pub held: u128,
    /// Sent, and neither credited nor refunded.
    pub in_flight: u128,
    /// The part of `issued - redeemed` that is a [`Shortfall`](crate::Shortfall).
    pub shortfall: u128,
}

/// The books of a valid [`Cut`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Reconciliation {
    /// Each currency's totals.
    pub totals: BTreeMap<Currency, GlobalTotals>,
    /// Every corridor that has carried a transfer.
    pub corridors: Vec<Corridor>,
    /// The regions that `totals` omit. `corridors` has none from them, and has those to them as
    /// the sources know them. See [`Cut::reconcile`].
    pub excluded_regions: Vec<RegionId>,
}

/// The equation that a [`Cut`] violates.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum CutError {
    #[error("the head at index {region} has another region or another region count")]
    Shape { region: RegionId },
    #[error("the channel from region {from} to region {to} violates resolved <= decided <= sent")]
    Inconsistent { from: RegionId, to: RegionId },
    #[error("region {region} violates held = sent - released - refunded in {currency}")]
    Held { region: RegionId, currency: Currency },
    #[error("{currency} violates available + in_flight = issued - redeemed")]
    NotConserved { currency: Currency },
    #[error("the head of region {region} is concealed; expected the form with its sums")]
    Concealed { region: RegionId },
}

impl Cut {
    /// Returns the cut at which every region is empty.
    pub fn new(region_count: usize) -> Self {
        Self(vec![None; region_count])
    }

    /// Returns the head of `region`.
    pub fn get_head(&self, region: RegionId) -> Option<&Head> {
        self.0.get(region.index())?.as_ref().map(|certified| &certified.head)
    }

    /// Returns the side that the head of `region` has of its channels with `peer`.
    pub fn get_channel(&self, region: RegionId, peer: RegionId) -> Option<&ChannelSummary> {
        self.get_head(region)?.channels.get(peer.index())
    }

    /// Returns the height of `region`, which is 0 without a head.
    pub fn get_height(&self, region: RegionId) -> u64 {
        self.get_head(region).map_or(0, Head::height)
    }

    /// Iterates over the heads that are present.
    pub fn iter(&self) -> impl Iterator<Item = &Arc<CertifiedHead>> {
        self.0.iter().flatten()
    }

    /// Replaces the head of `certified`'s region if `certified` is higher. Raising one consistent
    /// cut by every head of another gives a consistent cut.
    pub fn raise_head(&mut self, certified: &Arc<CertifiedHead>) {
        let region = certified.head.region;
        if region.index() < self.0.len() && certified.head.height() > self.get_height(region) {
            self.0[region.index()] = Some(certified.clone());
        }
    }

    /// Checks that the cut is consistent and conserves money, and returns its books. Signatures
    /// are not checked. Sums saturate, so that no head can cause an overflow.
    ///
    /// If two regions consumed different forks of a third, no head of the third is consistent with
    /// both. So a cut that fails is checked again without the regions that a majority has stopped.
    /// That includes one whose readmission is pending, since its peers may have ended holds that
    /// its old head has not decided.
    pub fn reconcile(&self) -> Result<Reconciliation, CutError> {
        if let Some(concealed) = self.iter().find(|certified| certified.head.is_concealed()) {
            return Err(CutError::Concealed { region: concealed.head.region });
        }
        self.reconcile_without(&[])
            .or_else(|_| self.reconcile_without(&self.list_excludable_regions()))
    }

    /// Like [`Self::reconcile`], but checks only the counters of the channels, and no sum.
    pub fn check_counters(&self) -> Result<(), CutError> {
        let remove_sums = |certified: &Arc<CertifiedHead>| {
            let mut head = Head { concealment: None, ..certified.head.to_counts() };
            head.channels.iter_mut().for_each(|channel| channel.cancelled.clear());
            Arc::new(CertifiedHead { head, signatures: Vec::new() })
        };
        Self(self.0.iter().map(|head| head.as_ref().map(remove_sums)).collect())
            .reconcile()
            .map(drop)
    }

    /// Returns the regions about which a majority of all regions has recorded an alarm.
    pub fn list_stopped_regions(&self) -> Vec<RegionId> {
        self.select_by_majority(has_stopped)
    }

    /// Returns whether `head` has stopped `region`, or has approved an epoch above that of its head.
    pub fn is_excluded_by(&self, head: &Head, region: RegionId) -> bool {
        let epoch = self.get_head(region).map_or(0, Head::get_epoch);
        has_stopped(head, region)
            || head.find_epoch_start(region).is_some_and(|start| start.epoch > epoch)
    }

    fn list_excludable_regions(&self) -> Vec<RegionId> {
        self.select_by_majority(|head, region| self.is_excluded_by(head, region))
    }

    fn select_by_majority(&self, is_selected: impl Fn(&Head, RegionId) -> bool) -> Vec<RegionId> {
        let count_heads = |region| self.iter().filter(|it| is_selected(&it.head, region)).count();
        self.list_regions().filter(|&region| 2 * count_heads(region) > self.0.len()).collect()
    }

    fn list_regions(&self) -> impl Iterator<Item = RegionId> + use<> {
        (0..self.0.len()).map(|index| RegionId(index as u8))
    }

    fn reconcile_without(&self, excluded: &[RegionId]) -> Result<Reconciliation, CutError> {
        let regions = || self.list_regions().filter(|region| !excluded.contains(region));
        let mut reconciliation =
            Reconciliation { excluded_regions: excluded.to_vec(), ..Default::default() };
        for (region, head) in regions().filter_map(|region| Some((region, self.get_head(region)?)))
        {
            if head.region != region || head.channels.len() != self.0.len() {
                return Err(CutError::Shape { region });
            }
            check_held(head)?;
            for &peer in excluded {
                add_external_flows(head, peer, &mut reconciliation);
            }
            for (currency, tally) in
                head.readmissions.iter().flat_map(|summary| &summary.shortfalls)
            {
                let totals = reconciliation.totals.entry(*currency).or_default();
                totals.shortfall = totals.shortfall.saturating_add(tally.amount);
            }
            for (currency, regional) in &head.totals {
                let totals = reconciliation.totals.entry(*currency).or_default();
                totals.issued = totals.issued.saturating_add(regional.issued);
                totals.redeemed = totals.redeemed.saturating_add(regional.redeemed);
                totals.available += u128::from(regional.available);
                totals.held += u128::from(regional.held);
            }
        }
        for (from, to) in regions().flat_map(|from| regions().map(move |to| (from, to))) {
            self.add_corridors(from, to, &mut reconciliation)
                .ok_or(CutError::Inconsistent { from, to })?;
        }
        for (&currency, totals) in &reconciliation.totals {
            let supply = totals.issued.checked_sub(totals.redeemed);
            if supply.is_none() || supply != totals.available.checked_add(totals.in_flight) {
                return Err(CutError::NotConserved { currency });
            }
        }
        Ok(reconciliation)
    }

    /// Returns `None` if the channel from `source` to `destination` is inconsistent.
    fn add_corridors(
        &self,
        source: RegionId,
        destination: RegionId,
        reconciliation: &mut Reconciliation,
    ) -> Option<()> {
        let empty = ChannelSummary::default();
        let get_side = |region, peer: RegionId| {
            self.get_head(region).map_or(&empty, |head| &head.channels[peer.index()])
        };
        let (sender, receiver) = (get_side(source, destination), get_side(destination, source));
        if !(sender.resolved_count..=sender.sent_count).contains(&receiver.decided_count) {
            return None;
        }
        let currencies: BTreeSet<_> = sender.flows.keys().chain(receiver.flows.keys()).collect();
        for &currency in currencies {
            let outgoing = sender.flows.get(&currency).copied().unwrap_or_default();
            let incoming = receiver.flows.get(&currency).copied().unwrap_or_default();
            incoming.credited.checked_sub(outgoing.released)?;
            incoming.refused.checked_sub(sender.get_resolved_refunds(currency)?)?;
            let (sent, credited, refunded) = (outgoing.sent, incoming.credited, outgoing.refunded);
            let open = sent.checked_sub(credited)?.checked_sub(refunded)?;
            if sent != Tally::default() {
                let totals = reconciliation.totals.entry(currency).or_default();
                totals.in_flight = totals.in_flight.saturating_add(open.amount);
                let corridor =
                    Corridor { source, destination, currency, sent, credited, refunded, open };
                reconciliation.corridors.push(corridor);
            }
        }
        Some(())
    }
}

fn has_stopped(head: &Head, region: RegionId) -> bool {
    head.channels.get(region.index()).is_some_and(|side| side.is_stopped)
}

fn check_held(head: &Head) -> Result<(), CutError> {
    let currency = head.list_currencies().find(|&currency| !head.is_held_correct(currency));
    currency.map_or(Ok(()), |currency| Err(CutError::Held { region: head.region, currency }))
}

/// Books a channel with an excluded region from the other one's `head` alone. Money that came from the
/// excluded region counts as issued, and money that it credited counts as redeemed.
fn add_external_flows(head: &Head, excluded: RegionId, reconciliation: &mut Reconciliation) {
    for (&currency, flows) in &head.channels[excluded.index()].flows {
        let totals = reconciliation.totals.entry(currency).or_default();
        let (sent, credited, refunded) = (flows.sent, flows.released, flows.refunded);
        let open = sent.checked_sub(credited).and_then(|it| it.checked_sub(refunded));
        let open = open.expect("`check_held` has verified the tallies");
        totals.issued = totals.issued.saturating_add(flows.credited.amount);
        totals.redeemed = totals.redeemed.saturating_add(flows.released.amount);
        totals.in_flight = totals.in_flight.saturating_add(open.amount);
        if sent != Tally::default() {
            let (source, destination) = (head.region, excluded);
            let corridor =
                Corridor { source, destination, currency, sent, credited, refunded, open };
            reconciliation.corridors.push(corridor);
        }
    }
}

/// What the global leader proposes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointProposal {
    /// A [`LedgerTime`](crate::LedgerTime) that a majority of the heads in `cut` supports.
    pub time_ms: u64,
    /// A consistent cut.
    pub cut: Cut,
}

impl Format for CheckpointProposal {
    const TAG: Tag = Tag::CheckpointProposal;

    fn get_version(&self) -> ProtocolVersion {
        CertifiedHead::find_version(self.cut.iter())
    }
}

/// An entry of the global log. Once committed, entry `n` becomes checkpoint `n`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GlobalEntry {
    /// The global term.
    pub term: u64,
    /// Absent in a new leader's first entry, which repeats the previous cut.
    pub proposal: Option<CheckpointProposal>,
}

/// Leaf `number - 1` of the global tree. Every region derives the same bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// See [`Genesis::id`].
    pub ledger: Hash,
    /// The name of each region, so that a proof can be read without the trust root.
    pub region_names: Vec<String>,
    /// The index of the global entry, from 1.
    pub number: u64,
    /// The global term of that entry.
    pub term: u64,
    /// The hash of the previous checkpoint, or the ledger id.
    pub previous: Hash,
    /// A packed [`LedgerTime`](crate::LedgerTime), which never decreases along the chain.
    pub time_ms: u64,
    /// Each region's highest head so far.
    pub cut: Cut,
}

impl Format for Checkpoint {
    const TAG: Tag = Tag::Checkpoint;

    fn compute_hash(&self) -> Hash {
        let mut concealed = self.clone();
        concealed.cut.conceal_sums();
        zledger_merkle::hash_leaf(&concealed.encode())
    }

    fn get_version(&self) -> ProtocolVersion {
        CertifiedHead::find_version(self.cut.iter())
    }
}

impl Checkpoint {
    /// The bits of a global term from this one up are the highest checkpoint number that it skips.
    pub const SKIPPED_NUMBER_SHIFT: u32 = 24;

    /// Returns the highest number at which an entry of `term` becomes a placeholder, or 0.
    pub fn get_skipped_number(term: u64) -> u64 {
        term >> Self::SKIPPED_NUMBER_SHIFT
    }

    /// Returns whether this only fills a number that lost regions may have published with another
    /// root. It is a leaf of the global tree, but no region serves it as a checkpoint.
    pub fn is_placeholder(&self) -> bool {
        self.number <= Self::get_skipped_number(self.term)
    }

    /// Derives the checkpoint that `entry` becomes after `previous`. An entry that proposes a
    /// checkpoint's own time and cut gives that checkpoint again, so checkpoints can stand in for
    /// the entries that they came from.
    pub fn derive(genesis: &Genesis, previous: Option<&Self>, entry: &GlobalEntry) -> Self {
        let mut cut = previous.map_or_else(|| Cut::new(genesis.regions().len()), |p| p.cut.clone());
        let mut time_ms = previous.map_or(0, |previous| previous.time_ms);
        if let Some(proposal) = &entry.proposal {
            proposal.cut.iter().for_each(|certified| cut.raise_head(certified));
            time_ms = time_ms.max(proposal.time_ms);
        }
        Self {
            ledger: genesis.id(),
            region_names: genesis.regions().iter().map(|region| region.name.clone()).collect(),
            number: previous.map_or(1, |previous| previous.number + 1),
            term: entry.term,
            previous: previous.map_or(genesis.id(), Self::compute_hash),
            time_ms,
            cut,
        }
    }
}

/// The checkpoint after which the honest regions resume global consensus, once a faulty region has
/// made their logs diverge. Each fills its own chain up to it with entries that have no proposal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct GlobalBase {
    /// The checkpoint's number.
    pub number: u64,
    /// Its term.
    pub term: u64,
}
