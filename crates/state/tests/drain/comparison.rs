//! Executes each block of a region three times, and compares the results and the states.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use zledger_state::{BlockResults, CommandResult, Execution, Ledger, SigningPoint};
use zledger_types::encoding::Format;
use zledger_types::*;

use super::model::RegionModel;
use crate::region::*;

pub struct ComparedRegion {
    pub model: RegionModel,
    /// Executes plain deliveries, and never restarts.
    pub plain: TestRegion,
    /// Executes a random mix of plain, packed and planned deliveries.
    mixed: TestRegion,
    /// The names of the cases that occurred.
    pub cases: BTreeSet<String>,
    /// The accounts, according to the changes that `mixed` reported at its signing points.
    mirrored_accounts: BTreeMap<AccountId, Account>,
    genesis: Arc<Genesis>,
    random: StdRng,
    /// The number of holds that were sent before version 4.
    version_3_count: u64,
    /// Whether the last outcomes had a plan, and ended inside a hold batch.
    is_cursor_planned: bool,
}

impl ComparedRegion {
    pub fn new(id: RegionId, version: ProtocolVersion, seed: u64) -> Self {
        let regions = create_genesis().regions().to_vec();
        let genesis = Arc::new(Genesis::with_protocol_version(regions, version).unwrap());
        let [plain, mixed] = [(); 2].map(|()| TestRegion {
            ledger: Ledger::new(genesis.clone(), id),
            ..TestRegion::new(id, &[])
        });
        let mut model = RegionModel::default();
        model.is_version_4 = version >= ProtocolVersion::V4;
        Self {
            model,
            plain,
            mixed,
            cases: BTreeSet::new(),
            mirrored_accounts: BTreeMap::new(),
            genesis,
            random: StdRng::seed_from_u64(seed),
            version_3_count: 0,
            is_cursor_planned: false,
        }
    }

    pub fn get_peer(&self) -> RegionId {
        if self.plain.id == A { B } else { A }
    }

    /// Returns the hold batches that are in the tree, with their masks.
    pub fn list_sendable_holds(&self) -> Vec<HoldBatch> {
        let peer = self.get_peer();
        let view = self.plain.ledger.get_view().channels.remove(peer.index());
        let encodings = self.plain.outbox.get_channel_batches(peer, Stream::Holds);
        let decode_holds = |bytes: &bytes::Bytes| {
            let holds = HoldBatch::decode(bytes).unwrap();
            let mask = view.cancellations.masks.get_mask(holds.first_sequence);
            HoldBatch { mask: mask.copied().map(Box::new), ..holds }
        };
        encodings[..view.closed_parcel_count as usize].iter().map(decode_holds).collect()
    }

    /// `block` has only plain deliveries. Returns the head of `plain` at a signing point.
    pub fn execute_block(&mut self, block: Block) -> Option<Arc<CertifiedHead>> {
        let commands = block.commands.iter().map(|it| self.draw_equivalent(it)).collect();
        let mixed_block = Block { commands, ..block.clone() };
        (self.plain.time_ms, self.mixed.time_ms) = (block.time_ms, block.time_ms);
        let expected = self.model.execute_block(self.plain.id, &block);
        let (plain, mixed) =
            (self.plain.execute(block.clone()), self.mixed.execute(mixed_block.clone()));
        assert_eq!(plain.results, expected, "plain deliveries");
        assert_eq!(mixed.results, expected, "mixed deliveries");
        compare_events((&block, &plain), (&mixed_block, &mixed));
        self.compare_states();
        self.record_cases(&mixed_block, &expected);
        let (plain, mixed) = plain.signing_point.zip(mixed.signing_point)?;
        self.compare_signing_points(&plain, &mixed);
        Some(Arc::new(CertifiedHead { head: plain.head, signatures: Vec::new() }))
    }

    /// Loads `mixed` from its snapshot. The last block must be a signing point.
    pub fn reload_snapshot(&mut self) {
        let chunks = self.mixed.ledger.create_snapshot().encode_chunks(0).into_iter().map(Ok);
        self.mixed.ledger = Ledger::load_snapshot(self.genesis.clone(), chunks, None).unwrap();
        if self.is_cursor_planned {
            self.cases.insert("snapshot after a plan".into());
        }
    }

    fn draw_equivalent(&mut self, command: &Command) -> Command {
        if !self.model.is_version_4 || self.random.random_bool(0.25) {
            return command.clone();
        }
        match command {
            Command::DeliverHolds(source, holds) => {
                let packed = PackedHolds::new(holds.clone());
                let packed = if self.random.random() { packed.with_shared_leaf() } else { packed };
                Command::DeliverPackedHolds(*source, packed.into())
            }
            Command::DeliverOutcomes(peer, outcomes)
                if let Some(plan) = self.create_plan(outcomes) =>
            {
                Command::DeliverPlannedOutcomes(*peer, outcomes.clone(), plan.into())
            }
            _ => command.clone(),
        }
    }

    /// Returns `None` unless the tree has the hold after `outcomes`.
    fn create_plan(&self, outcomes: &OutcomeBatch) -> Option<ReleasePlan> {
        let (batches, end) = (self.list_sendable_holds(), outcomes.get_end());
        let (channel_batch_index, next) = (0..)
            .zip(&batches)
            .find(|(_, it)| end < it.first_sequence + it.transfers.len() as u64)?;
        let (first_sequence, time_ms) =
            (next.first_sequence, next.get_time_ms((end - next.first_sequence) as usize));
        let holds = batches.iter().flat_map(|batch| &batch.transfers);
        let holds = holds.take(end as usize).skip(outcomes.first_sequence as usize);
        let next_hold = HoldLocation { channel_batch_index, first_sequence, time_ms };
        Some(ReleasePlan::new(outcomes, holds, next_hold).unwrap())
    }

    fn compare_states(&mut self) {
        let (peer, model) = (self.get_peer(), &mut self.model);
        let view = self.plain.ledger.get_view();
        let (cursors, channel) = (&view.peers[peer.index()], &view.channels[peer.index()]);
        assert_eq!(
            (cursors.sent_count, cursors.resolved_count, cursors.decided_count),
            (model.holds.len() as u64, model.resolved_count, model.decisions.len() as u64)
        );
        assert_eq!(cursors.oldest_held_time_ms, model.get_oldest_held_time_ms());
        assert_eq!(channel.flows, model.sum_flows());
        model.sendable_count = channel.closed_count;
        let mixed_view = self.mixed.ledger.get_view();
        assert_eq!((&mixed_view.peers, &mixed_view.channels), (&view.peers, &view.channels));
        let expected_rows = model.list_bank_flows();
        for TestRegion { ledger, outbox, .. } in [&self.plain, &self.mixed] {
            for (&id, &account) in &model.accounts {
                assert_eq!(ledger.get_account(id), Some(account));
            }
            let mut rows = ledger.draft_bank_report(None).complete(outbox).unwrap().rows;
            rows.iter_mut().for_each(|row| row.refunds.sort_by_key(|refund| refund.0 as u8));
            assert_eq!(rows, expected_rows);
        }
    }

    fn compare_signing_points(&mut self, plain: &SigningPoint, mixed: &SigningPoint) {
        assert_eq!(Head { blocks: plain.head.blocks, ..mixed.head.clone() }, plain.head);
        let digests = [&self.plain, &self.mixed].map(|it| it.ledger.compute_state_digest());
        assert_eq!(digests[0], digests[1]);
        let [expected, actual] = [plain, mixed].map(|it| {
            let mut accounts = it.changes.accounts.clone();
            accounts.sort_by_key(|account| account.id);
            accounts
        });
        assert_eq!(actual, expected);
        assert!(actual.is_sorted_by(|first, next| first.id < next.id), "an account is repeated");
        self.mirrored_accounts.extend(actual.into_iter().map(|account| (account.id, account)));
        assert_eq!(self.mirrored_accounts, self.model.accounts);

        // Outcome batches are hashed, so their boundaries are part of the protocol.
        let (mut sequence, peer) = (0, self.get_peer());
        for bytes in self.mixed.outbox.get_channel_batches(peer, Stream::Outcomes) {
            let outcomes = OutcomeBatch::decode(bytes).unwrap();
            assert!(outcomes.first_sequence == sequence && outcomes.is_valid());
            for (sequence, (_, refusal)) in
                outcomes.get_sequences().zip(&self.model.decisions[sequence as usize..])
            {
                assert_eq!(outcomes.find_refusal(sequence), *refusal);
            }
            sequence = outcomes.get_end();
        }
        assert_eq!(sequence, self.model.decisions.len() as u64);
    }

    fn record_cases(&mut self, block: &Block, results: &BlockResults) {
        if !self.model.is_version_4 {
            self.version_3_count = self.model.holds.len() as u64;
        }
        if results.outcomes.contains(&Outcome::Rejected(Reason::InsufficientFunds)) {
            self.cases.insert("insufficient funds".into());
        }
        for (command, result) in block.commands.iter().zip(&results.commands) {
            let cases = match command {
                Command::DeliverPackedHolds(_, packed) => self.list_hold_cases(packed, result),
                Command::DeliverPlannedOutcomes(_, outcomes, plan) => {
                    self.list_plan_cases((outcomes, plan), result)
                }
                Command::DeliverOutcomes(..) => {
                    vec![("plain outcomes after a plan", self.is_cursor_planned)]
                }
                Command::DeliverFinalOutcomes(..) => {
                    vec![("final outcomes after a plan", self.is_cursor_planned)]
                }
                _ => Vec::new(),
            };
            self.cases.extend(cases.into_iter().filter(|it| it.1).map(|it| it.0.to_owned()));
            if let (Command::DeliverPackedHolds(..), CommandResult::Decided(refusals)) =
                (command, result)
            {
                self.cases.extend(refusals.iter().map(|it| format!("{:?}", it.reason)));
            }
            if result.is_resolution() {
                self.is_cursor_planned = matches!(command, Command::DeliverPlannedOutcomes(_, it, plan)
                    if plan.next_hold.first_sequence < it.get_end());
            }
        }
    }

    fn list_hold_cases(&self, packed: &PackedHolds, result: &CommandResult) -> Cases {
        let holds = packed.get_holds();
        let CommandResult::Decided(refusals) = result else {
            let is_repeated = holds.first_sequence < self.model.decisions.len() as u64;
            return vec![("repeated holds", is_repeated), ("gap in the holds", !is_repeated)];
        };
        let is_credited = |offset| refusals.iter().all(|refusal| refusal.offset != offset);
        let has_credit = |is_match: &dyn Fn(&Transfer) -> bool| {
            (0..).zip(&holds.transfers).any(|it| is_match(it.1) && is_credited(it.0))
        };
        let has_masked = |reason| {
            let mut offsets = 0..holds.transfers.len() as u64;
            holds.mask.as_ref().is_some_and(|it| offsets.any(|i| it.get_reason(i) == Some(reason)))
        };
        let cap_refusal = refusals.iter().find(|it| it.reason == Reason::SupplyCapExceeded);
        let has_later_credit =
            |refusal: &Refusal| (refusal.offset..holds.transfers.len() as u32).any(is_credited);
        vec![
            (
                "credit at its deadline",
                has_credit(&|it| it.deadline_ms == Some(self.plain.time_ms)),
            ),
            ("credited return", has_credit(&|it| it.get_return().is_some())),
            ("cancellation in a mask", has_masked(Reason::Cancelled)),
            ("expiry in a mask", has_masked(Reason::DeadlineExpired)),
            ("credit after the supply cap", cap_refusal.is_some_and(has_later_credit)),
        ]
    }

    fn list_plan_cases(
        &self,
        (outcomes, plan): (&OutcomeBatch, &ReleasePlan),
        result: &CommandResult,
    ) -> Cases {
        let Some((refunded, skips)) = result.get_resolution() else {
            let is_repeated = outcomes.first_sequence < self.model.resolved_count;
            return vec![("repeated plan", is_repeated), ("gap in the plans", !is_repeated)];
        };
        let inner_sequences = outcomes.first_sequence + 1..outcomes.get_end();
        vec![
            ("plan with refunds and skips", !refunded.is_empty() && !skips.is_empty()),
            ("plan of two hold batches", inner_sequences.contains(&plan.next_hold.first_sequence)),
            ("plan of version 3 holds", outcomes.first_sequence < self.version_3_count),
        ]
    }
}

/// The name of each case, and whether it occurred.
type Cases = Vec<(&'static str, bool)>;

fn compare_events(plain: (&Block, &Execution), mixed: (&Block, &Execution)) {
    let [expected, actual] = [plain, mixed].map(|(block, execution)| {
        let mut events = Vec::new();
        execution.results.visit_events(block, |event| events.push(event));
        events
    });
    assert_eq!(actual, expected);
    let has_shared_leaf = mixed.0.commands.iter().zip(&mixed.1.results.commands).any(|pair| {
        matches!(pair, (Command::DeliverPackedHolds(_, packed), CommandResult::Decided(_))
            if packed.has_shared_leaf())
    });
    assert_eq!(mixed.1.header.events != plain.1.header.events, has_shared_leaf);
}
