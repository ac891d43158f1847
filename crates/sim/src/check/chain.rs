//! Each region's committed chain, its execution by the model, and the replicas' heads.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use zledger_consensus::Entry;
use zledger_merkle::{Frontier, MemoryTree};
use zledger_types::encoding::Format;
use zledger_types::{
    AccountChanges, Block, BlockHeader, Command, Control, Currency, DecisionBatch, Event,
    GlobalEntry, Hash, Head, Outcome, PackedHolds, Position, ProtocolVersion, Reason, Refusal,
    RegionId, Request, RequestKey, Totals, TreeHead, get_unix_ms,
};

use super::approvals::Approvals;
use super::balances::Balances;
use super::{Checker, LocalWrites, Verdict, fail, require};
use crate::coverage::Counter;

#[derive(Clone, Default)]
pub(super) struct Chain {
    pub entries: Vec<Entry>,
    pub headers: Vec<BlockHeader>,
    pub header_tree: Frontier,
    pub balances: Balances,
    pub approvals: Approvals,
    pub records: BTreeMap<RequestKey, Record>,
    pub signing_points: BTreeMap<u64, SigningPoint>,
    /// The global entries after the last checkpoint.
    pub global_entries: Vec<GlobalEntry>,
    pub checkpoint_tree: Frontier,
    /// `global_entries` and `checkpoint_tree` as of the last signing point.
    pub signed_global_log: (Vec<GlobalEntry>, Frontier),
    /// The last block that had a request or a delivery.
    pub active_height: u64,
    /// The highest version that a command has activated.
    pub activated_version: ProtocolVersion,
    pub has_head_secret: bool,
    pub was_restored: bool,
    pub local_writes: LocalWrites,
    /// By region.
    pub approved_epochs: [u32; zledger_types::MAX_REGION_COUNT],
    /// The regions of whose approved epoch no head is recorded yet.
    pub closed_regions: BTreeSet<RegionId>,
    /// The regions about which it has an alarm.
    pub stopped_regions: BTreeSet<RegionId>,
    /// The regions about which it has a verdict that no readmission has followed.
    pub decided_regions: BTreeSet<RegionId>,
    /// The regions of which it has recorded a final head.
    pub final_regions: BTreeSet<RegionId>,
    /// The height of each region's recorded head.
    pub recorded_heights: [u64; zledger_types::MAX_REGION_COUNT],
}

/// A request that has a key.
#[derive(Clone)]
pub(super) struct Record {
    pub request: Request,
    pub outcome: Outcome,
    pub position: Position,
}

/// The model's state after a signing point.
#[derive(Clone)]
pub(super) struct SigningPoint {
    blocks: TreeHead,
    checkpoints: TreeHead,
    pub totals: BTreeMap<Currency, Totals>,
    changes: AccountChanges,
    /// The first head that a replica computed.
    pub head: Option<Head>,
}

/// The leaves of the block that is being executed.
pub(super) struct Events {
    pub region: RegionId,
    pub time_ms: u64,
    height: u64,
    leaves: Vec<Hash>,
    /// The index and the reason of each refused decision.
    refusals: Vec<(u32, Reason)>,
}

impl Events {
    pub fn get_next_position(&self) -> Position {
        Position { height: self.height, index: self.leaves.len() as u32 }
    }

    pub fn push(&mut self, event: &Event<'_>) {
        if let Event::Decision { refusal: Some(reason), .. } = *event {
            self.refusals.push((self.leaves.len() as u32, reason));
        }
        self.leaves.push(event.compute_hash());
    }

    /// Replaces the leaves from `first_index` on, which are the decisions on `packed`, by their
    /// shared leaf, if they have one. Only `record_hash` is taken from the block.
    fn share_leaves(&mut self, first_index: u32, packed: &PackedHolds) {
        let Some(stored) = packed.create_decision_batch(first_index, &[]) else { return };
        let holds = packed.get_holds();
        let transfers = holds.transfers.iter().map(Format::compute_hash).collect();
        let refusals = self.refusals.iter().filter_map(|&(index, reason)| {
            Some(Refusal { offset: index.checked_sub(first_index)?, reason })
        });
        let batch = DecisionBatch {
            first_index,
            first_sequence: holds.first_sequence,
            transfers: MemoryTree::from_leaves(transfers).head(),
            refusals: refusals.collect(),
            record_hash: stored.record_hash,
        };
        self.leaves[first_index as usize..].fill(batch.compute_hash());
    }
}

impl Checker {
    /// Checks an entry that a replica of `region` treats as committed.
    pub fn check_entry(&mut self, region: RegionId, entry: &Entry) -> Verdict {
        if self.is_rolled_back(region) {
            self.observe_rolled_back_entry(region, entry);
            return Ok(());
        }
        let entries = &mut self.chains[region.index()].entries;
        let Entry { index, term, ref payload, .. } = *entry;
        if let Some(first) = entries.get(index as usize - 1) {
            require!(
                first == entry,
                Durability,
                "region {region} committed entry {index} in term {}, and another in term {term}",
                first.term
            );
            return Ok(());
        }
        require!(index == entries.len() as u64 + 1, Durability, "entry {index} follows a gap");
        entries.push(entry.clone());
        match if payload.is_empty() { Ok(Block::default()) } else { Block::decode(payload) } {
            Ok(block) => self.execute_block(region, index, &block),
            Err(error) => fail!(Durability, "entry {index} of region {region}: {error}"),
        }
    }

    /// Checks a head that a replica is about to sign.
    pub fn check_head(&mut self, head: &Head) -> Verdict {
        let (region, height) = (head.region, head.height());
        if self.is_rolled_back(region) {
            return Ok(());
        }
        let Some(signing_point) = self.chains[region.index()].signing_points.get_mut(&height)
        else {
            fail!(Accounting, "region {region} has a head at the non-signing height {height}");
        };
        if let Some(first) = &signing_point.head {
            require!(first == head, Accounting, "replicas computed {first:?} and {head:?}");
            return Ok(());
        }
        // A currency keeps its row after all its money has left the region.
        let mut totals = head.totals.clone();
        totals.retain(|_, sum| *sum != Totals::default());
        let actual = (head.blocks, head.checkpoints, &totals);
        let expected = (signing_point.blocks, signing_point.checkpoints, &signing_point.totals);
        require!(actual == expected, Accounting, "a head has {actual:?}; expected {expected:?}");
        signing_point.head = Some(head.clone());
        self.check_channel_summaries(head)
    }

    /// Checks the accounts that a replica of `region` reports as changed at a signing point.
    pub fn check_changes(&self, region: RegionId, changes: &AccountChanges) -> Verdict {
        if self.is_rolled_back(region) {
            return Ok(());
        }
        let mut actual = changes.clone();
        actual.accounts.sort_unstable_by_key(|account| account.id);
        let expected = self.chains[region.index()].signing_points.get(&changes.height);
        let expected = expected.map(|signing_point| &signing_point.changes);
        require!(Some(&actual) == expected, Accounting, "{actual:?}; expected {expected:?}");
        Ok(())
    }

    fn execute_block(&mut self, region: RegionId, height: u64, block: &Block) -> Verdict {
        let chain = &mut self.chains[region.index()];
        let previous = chain.headers.last().copied();
        let time_ms = block.time_ms.max(previous.map_or(0, |header| header.time_ms));
        chain.balances.height = height;
        let is_delivery = |command: &Command| !matches!(command, Command::Control(_));
        if !block.requests.is_empty() || block.commands.iter().any(is_delivery) {
            chain.active_height = height;
        }
        let mut events = Events {
            region,
            time_ms: get_unix_ms(time_ms),
            height,
            leaves: Vec::new(),
            refusals: Vec::new(),
        };
        chain.balances.ignores_freezes = self.rebuild.is_some();
        for request in &block.requests {
            self.execute_request(request, &mut events)?;
        }
        self.chains[region.index()].balances.ignores_freezes = false;
        for command in &block.commands {
            self.check_closure_command(region, command)?;
            match command {
                Command::DeliverHolds(peer, _)
                | Command::DeliverPackedHolds(peer, _)
                | Command::DeliverOutcomes(peer, _)
                | Command::DeliverPlannedOutcomes(peer, ..)
                | Command::DeliverLateOutcomes(peer, ..)
                    if self.chains[region.index()].closed_regions.contains(peer)
                        || self.chains[region.index()].stopped_regions.contains(peer) => {}
                Command::DeliverHolds(peer, holds) => {
                    self.deliver_holds(*peer, holds, &mut events)?
                }
                Command::DeliverPackedHolds(peer, packed) => {
                    let first_index = events.get_next_position().index;
                    self.deliver_holds(*peer, packed.get_holds(), &mut events)?;
                    events.share_leaves(first_index, packed);
                }
                Command::DeliverOutcomes(peer, outcomes)
                | Command::DeliverPlannedOutcomes(peer, outcomes, _) => {
                    let has_plan = matches!(command, Command::DeliverPlannedOutcomes(..));
                    self.coverage.count_if(has_plan, Counter::PlannedOutcomes);
                    self.deliver_outcomes(*peer, outcomes, &mut events)?;
                }
                Command::DeliverFinalOutcomes(head, outcomes, skipped_count) => {
                    self.deliver_final_outcomes((head, outcomes, *skipped_count), &mut events)?;
                }
                Command::DeliverLateOutcomes(peer, index, outcomes) => {
                    self.deliver_late_outcomes((*peer, *index, outcomes), &mut events)?;
                }
                &Command::ApplyVerdict(peer, end) => self.apply_verdict(peer, end, &mut events),
                Command::Control(Control::RecordFinalHead(head))
                    if !self.chains[region.index()].stopped_regions.contains(&head.head.region) => {
                }
                Command::Control(control @ Control::RaiseAlarm(alarm)) => {
                    if self.raise_alarm(region, alarm)? {
                        events.push(&Event::Control(Cow::Borrowed(control)));
                    }
                }
                Command::ExpireHolds(holds) => {
                    for hold in holds {
                        self.cancel_hold(hold, Reason::DeadlineExpired, &mut events)?;
                    }
                }
                Command::Control(Control::RecordHeads { head, .. })
                    if head.head.get_epoch()
                        != self.chains[region.index()].approved_epochs
                            [head.head.region.index()] => {}
                Command::Control(control @ Control::AdoptReadmission(adoption)) => {
                    if self.adopt_epoch(region, &adoption.start)? {
                        events.push(&Event::Control(Cow::Borrowed(control)));
                    }
                }
                // A new leader can propose a secret before it has executed its predecessor's.
                Command::Control(control @ Control::SetHeadSecret(_)) => {
                    if !std::mem::replace(&mut self.chains[region.index()].has_head_secret, true) {
                        events.push(&Event::Control(Cow::Borrowed(control)));
                    }
                }
                Command::Control(control) => {
                    self.apply_link_control(region, control);
                    self.apply_control(region, control)?;
                    events.push(&Event::Control(Cow::Borrowed(control)));
                }
            }
        }
        let version = self.get_version(region);
        let channels = self.genesis.region_ids().zip(&mut self.channels[region.index()]);
        for (peer, channel) in channels.filter(|_| block.is_signing_point) {
            let is_stopped = self.chains[region.index()].stopped_regions.contains(&peer);
            channel.unsent.add_signing_point(version, is_stopped);
            channel.signed_unsent = channel.unsent.clone();
        }
        self.chains[region.index()].append_header(BlockHeader {
            region,
            height,
            previous: previous.map_or(self.genesis.id(), |header| header.compute_hash()),
            time_ms,
            is_signing_point: block.is_signing_point,
            events: MemoryTree::from_leaves(events.leaves).head(),
        });
        Ok(())
    }

    fn execute_request(&mut self, request: &Request, events: &mut Events) -> Verdict {
        let (region, position) = (events.region, events.get_next_position());
        self.check_local_write(region, request)?;
        let version = self.get_version(region);
        let Chain { balances, approvals, .. } = &mut self.chains[region.index()];
        let approvals = match self.rebuild {
            Some(_) => Ok(None),
            None => approvals.derive_next(request, events.time_ms),
        };
        let mut outcome = Outcome::Settled;
        let result = match request.get_operation() {
            _ if approvals.is_err() => Err(Reason::ApprovalRequired),
            Request::Transfer(transfer) if transfer.credit_account.region() != region => {
                let destination = transfer.credit_account.region();
                let channel = &mut self.channels[region.index()][destination.index()];
                balances.hold(transfer).map(|()| {
                    let sequence = channel.push(transfer, position);
                    channel.unsent.add_hold(sequence, transfer.count_details_bytes(), version);
                    outcome = Outcome::Held { sequence };
                })
            }
            Request::Transfer(transfer) => balances.settle(transfer, events.time_ms, version),
            Request::Cancel(hold) => match self.cancel_hold(hold, Reason::Cancelled, events)? {
                true => return Ok(()),
                false => Err(Reason::TooLate),
            },
            Request::OpenAccount(id, currency) => balances.open_account(*id, *currency),
            Request::ChangeAccount(change) => balances.change_account(change),
            Request::Issue(item) => balances.issue(item.currency, &[(item.account, item.amount)]),
            Request::Redeem(change) => balances.redeem(change),
            Request::IssueBulk(bulk) => balances.issue(bulk.currency, &bulk.items),
            Request::Attributed(_) => unreachable!("an operation has no attribution"),
            // No command moves money, and only those about members can be invalid.
            Request::Administer(command) => {
                self.execute_action(region, position.height, &command.action)
            }
        };
        if let (Ok(()), Ok(Some(approvals))) = (result, approvals) {
            self.chains[region.index()].approvals = approvals;
        }
        let outcome = result.map_or_else(Outcome::Rejected, |()| outcome);
        events.push(&Event::Request { request: Cow::Borrowed(request), outcome });
        let Some(key) = request.get_key() else { return Ok(()) };
        let record = Record { request: request.clone(), outcome, position };
        let chain = &mut self.chains[region.index()];
        if let Some(Record { position: first, .. }) = chain.records.insert(key, record) {
            fail!(Acknowledgement, "{key:?} is at both {first:?} and {position:?}");
        }
        match request {
            Request::Issue(_) | Request::Redeem(_) | Request::Administer(_)
                if self.rebuild.is_some() =>
            {
                Ok(())
            }
            _ => self.check_attempted(region, key),
        }
    }
}

impl Chain {
    /// Closes the channels with `region` if `epoch` is new, and returns whether it is.
    pub(super) fn record_epoch(&mut self, region: RegionId, epoch: u32) -> bool {
        let is_new = epoch > self.approved_epochs[region.index()];
        if is_new {
            self.approved_epochs[region.index()] = epoch;
            self.decided_regions.remove(&region);
            self.closed_regions.insert(region);
            self.stopped_regions.remove(&region);
        }
        is_new
    }

    fn append_header(&mut self, header: BlockHeader) {
        self.headers.push(header);
        self.header_tree.push(header.compute_hash());
        if header.is_signing_point {
            let previous_height =
                self.signing_points.last_key_value().map_or(0, |(height, _)| *height);
            let accounts = self.balances.list_changed_accounts(previous_height).collect();
            let signing_point = SigningPoint {
                blocks: self.header_tree.head(),
                checkpoints: self.checkpoint_tree.head(),
                totals: self.balances.compute_totals(),
                changes: AccountChanges { previous_height, height: header.height, accounts },
                head: None,
            };
            self.signing_points.insert(header.height, signing_point);
            self.signed_global_log = (self.global_entries.clone(), self.checkpoint_tree.clone());
        }
    }
}
