//! Random outages and drains: plain, packed and planned deliveries all equal sequential execution.

mod comparison;
mod model;
#[allow(dead_code, reason = "the other tests use the rest")]
#[path = "../ledger/region.rs"]
mod region;

use std::collections::BTreeSet;
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use zledger_types::encoding::Format;
use zledger_types::*;

use self::comparison::ComparedRegion;
use self::region::*;

/// The last account of a region is closed, and the next number has no account.
const ACCOUNT_COUNT: u64 = 14;

/// Two regions with transfers in both directions.
struct Scenario {
    regions: [ComparedRegion; 2],
    random: StdRng,
    time_ms: u64,
}

/// Each of two banks has accounts in two currencies.
fn get_account(region: RegionId, number: u64) -> (AccountId, Currency) {
    let id = AccountId::new(region, BankId(1 + (number % 2) as u16), number).unwrap();
    (id, if number % 3 == 2 { "USD".parse().unwrap() } else { get_euro() })
}

fn create_admin_request(action: AdminAction) -> Request {
    let (id, operator) = (TransferId([0; 16]), Default::default());
    Request::Administer(AdminRequest { id, operator, action }.into())
}

fn create_issuance((account, currency): (AccountId, Currency), amount: u64) -> Request {
    Request::Issue(SupplyChange { currency, ..create_supply_change(account, amount) })
}

fn create_return_reference(amount: u64) -> Box<Reference> {
    let content = ReturnContent {
        return_id: "R".into(),
        reason_code: None,
        text: None,
        payment: None,
        is_flagged: false,
    };
    let details = ReturnDetails {
        original_id: TransferId([1; 16]),
        original_position: Position { height: 1, index: 0 },
        number: 1,
        returnable_amount: amount,
        content,
    };
    Reference::Return(details.into()).into()
}

impl Scenario {
    fn new(seed: u64, version: ProtocolVersion) -> Self {
        println!("seed {seed}");
        let mut random = StdRng::seed_from_u64(seed);
        let regions = [A, B].map(|id| ComparedRegion::new(id, version, random.random()));
        let mut scenario = Self { regions, random, time_ms: 1000 };
        for id in [A, B] {
            let accounts = (0..ACCOUNT_COUNT).map(|number| get_account(id, number));
            let openings = accounts.clone().map(|it| Request::OpenAccount(it.0, it.1));
            let closure =
                create_status_change(accounts.clone().next_back().unwrap().0, AccountAction::Close);
            let issuances = accounts.zip([1 << 40, 1 << 20, 20_000, 500].into_iter().cycle());
            let issuances = issuances.map(|(account, amount)| create_issuance(account, amount));
            scenario.execute(id, openings.chain([closure]).chain(issuances).collect(), Vec::new());
        }
        scenario
    }

    fn execute(&mut self, id: RegionId, requests: Vec<Request>, commands: Vec<Command>) {
        self.time_ms += self.random.random_range(0..3);
        let block = Block { time_ms: self.time_ms, requests, commands, ..Block::default() };
        self.regions[id.index()].execute_block(block);
    }

    fn add_signing_point(&mut self, id: RegionId) -> Arc<CertifiedHead> {
        let block = Block { time_ms: self.time_ms, is_signing_point: true, ..Block::default() };
        self.regions[id.index()].execute_block(block).unwrap()
    }

    fn apply_control(&mut self, id: RegionId, control: Control) {
        self.execute(id, Vec::new(), vec![Command::Control(control)]);
    }

    fn get_peer(&self, id: RegionId) -> RegionId {
        self.regions[id.index()].get_peer()
    }

    fn record_head(&mut self, id: RegionId) {
        let head = self.add_signing_point(self.get_peer(id));
        self.apply_control(id, Control::RecordHeads { head, dependencies: Vec::new() });
    }

    fn set_link_mode(&mut self, id: RegionId, mode: LinkMode) {
        let state = LinkState { mode, ..LinkState::default() };
        self.apply_control(id, Control::SetLinkState(self.get_peer(id), state));
    }

    fn activate_version_4(&mut self, id: RegionId) {
        let action = AdminAction::ActivateProtocolVersion(ProtocolVersion::V4);
        let confirmation = Command::Control(Control::SetHeadConfirmed(self.get_peer(id), true));
        self.execute(id, vec![create_admin_request(action)], vec![confirmation]);
    }

    fn draw_transfer(&mut self, source: RegionId) -> Transfer {
        let (destination, random) = (self.get_peer(source), &mut self.random);
        let payer_number = random.random_range(0..ACCOUNT_COUNT);
        let payee_number = match random.random_range(0..10) {
            0..4 => random.random_range(0..=ACCOUNT_COUNT),
            4..7 => payer_number,
            _ => payer_number % 3,
        };
        let (payer, currency) = get_account(source, payer_number);
        let amount = random.random_range(1..200);
        let is_return = self.regions[source.index()].model.is_version_4 && random.random_bool(0.03);
        Transfer {
            id: TransferId(random.random()),
            currency,
            reference: is_return.then(|| create_return_reference(amount)),
            deadline_ms: random.random_bool(0.2).then(|| self.time_ms + random.random_range(0..60)),
            ..create_transfer(payer, get_account(destination, payee_number).0, amount)
        }
    }

    /// Returns up to `count` recent holds, which may have ended.
    fn draw_holds(&mut self, id: RegionId, count: usize) -> Vec<NumberedHold> {
        let holds = &self.regions[id.index()].model.holds;
        let draw_hold = |_| {
            let index = self.random.random_range(holds.len().saturating_sub(800)..holds.len());
            NumberedHold { sequence: index as u64, transfer: holds[index].transfer.clone() }
        };
        (0..count.min(holds.len())).map(draw_hold).collect()
    }

    fn draw_restriction(&mut self, id: RegionId) -> Request {
        let (account, _) = get_account(id, self.random.random_range(0..ACCOUNT_COUNT));
        let is_restricted = self.random.random_bool(0.3);
        match self.regions[id.index()].model.is_version_4 && self.random.random_bool(0.4) {
            true => {
                let (bank, is_suspended) = (account.bank(), is_restricted);
                create_admin_request(AdminAction::SetSuspension { bank, is_suspended })
            }
            false if is_restricted => create_status_change(account, AccountAction::Freeze),
            false => create_status_change(account, AccountAction::Unfreeze),
        }
    }

    /// Returns the peer's deliveries from the cursors on, with repetitions and gaps.
    fn draw_deliveries(&mut self, id: RegionId) -> Vec<Command> {
        let (source, region) =
            (&self.regions[self.get_peer(id).index()], &self.regions[id.index()]);
        let cursors = region.plain.ledger.get_view().peers.remove(source.plain.id.index());
        let holds = source.list_sendable_holds().into_iter();
        let holds = holds.map(|holds| Command::DeliverHolds(source.plain.id, holds)).collect();
        let outcomes = source.plain.list_deliveries(id, Stream::Outcomes);
        let mut commands = Vec::new();
        for (stream, mut index) in
            [(holds, cursors.delivered_hold_batches), (outcomes, cursors.delivered_outcome_batches)]
        {
            for _ in 0..self.random.random_range(0..4) {
                let offset = [-1, 1, 0, 0, 0, 0, 0].choose(&mut self.random).unwrap();
                commands.extend(stream.get(index.saturating_add_signed(*offset) as usize).cloned());
                index += u64::from(*offset == 0);
            }
        }
        commands
    }

    fn run_step(&mut self, is_connected: bool) {
        let id = *[A, B].choose(&mut self.random).unwrap();
        let transfer_count = self.random.random_range(0..if is_connected { 20 } else { 400 });
        let mut requests =
            Vec::from_iter((0..transfer_count).map(|_| Request::Transfer(self.draw_transfer(id))));
        requests.push(self.draw_restriction(id));
        requests.extend(self.draw_holds(id, 4).into_iter().map(|it| Request::Cancel(it.into())));
        let mut commands = vec![Command::ExpireHolds(self.draw_holds(id, 20))];
        if is_connected {
            if self.random.random_bool(0.6) {
                self.record_head(id);
            }
            commands.extend(self.draw_deliveries(id));
        }
        self.execute(id, requests, commands);
        if self.random.random_bool(0.2) {
            self.add_signing_point(id);
            self.regions[id.index()].reload_snapshot();
        }
    }

    fn run_phase(&mut self, mode: LinkMode, step_count: usize) {
        [A, B].into_iter().for_each(|id| self.set_link_mode(id, mode));
        (0..step_count).for_each(|_| self.run_step(mode != LinkMode::Autonomous));
    }

    /// Stops both channels, and ends every hold by final outcomes.
    fn close_channels(&mut self) {
        let alarm =
            Alarm { region: B, kind: AlarmKind::Rollback, evidence: Vec::new(), proof: None };
        for id in [A, B] {
            self.apply_control(id, Control::RaiseAlarm(Arc::new(alarm.clone())));
        }
        let heads = [A, B].map(|id| self.add_signing_point(id));
        for (id, peer) in [(A, B), (B, A)] {
            let mut commands = self.draw_deliveries(id);
            let destination = &self.regions[peer.index()];
            let encodings = destination.plain.outbox.get_channel_batches(id, Stream::Outcomes);
            let decided = encodings.iter().map(|bytes| OutcomeBatch::decode(bytes).unwrap());
            let sent_count = self.regions[id.index()].model.holds.len() as u64;
            let undecided = (destination.model.decisions.len() as u64..sent_count)
                .step_by(200)
                .map(|it| OutcomeBatch::refuse_undecided(it, (sent_count - it).min(200) as u32));
            let create_command =
                |outcomes| Command::DeliverFinalOutcomes(heads[peer.index()].clone(), outcomes, 0);
            commands.extend(decided.chain(undecided).map(create_command));
            self.execute(id, Vec::new(), commands);
            self.add_signing_point(id);
            assert!(self.regions[id.index()].model.accounts.values().all(|it| it.held == 0));
        }
    }
}

fn assert_cases(scenarios: impl Iterator<Item = Scenario>, expected: &[&str]) {
    let regions = scenarios.flat_map(|scenario| scenario.regions);
    let cases: BTreeSet<_> = regions.flat_map(|region| region.cases).collect();
    let missing = Vec::from_iter(expected.iter().filter(|&&case| !cases.contains(case)));
    assert!(missing.is_empty(), "no seed has the cases {missing:?}");
}

#[test]
fn drains_equal_sequential_execution() {
    let run_scenario = |seed| {
        let version = if seed % 3 == 0 { ProtocolVersion::V3 } else { ProtocolVersion::V4 };
        let mut scenario = Scenario::new(seed, version);
        scenario.run_phase(LinkMode::Reconciling, 6);
        scenario.run_phase(LinkMode::Autonomous, 16);
        [A, B].into_iter().for_each(|id| scenario.activate_version_4(id));
        let step_count = scenario.random.random_range(5..40);
        scenario.run_phase(LinkMode::Reconciling, step_count);
        scenario.run_phase(LinkMode::Autonomous, 8);
        scenario.run_phase(LinkMode::Reconciling, 10);
        scenario.close_channels();
        scenario
    };
    let expected = [
        "AccountClosed",
        "AccountFrozen",
        "AccountNotFound",
        "BankSuspended",
        "CurrencyMismatch",
        "DeadlineExpired",
        "cancellation in a mask",
        "credit at its deadline",
        "credited return",
        "expiry in a mask",
        "final outcomes after a plan",
        "gap in the holds",
        "gap in the plans",
        "insufficient funds",
        "plain outcomes after a plan",
        "plan of two hold batches",
        "plan of version 3 holds",
        "plan with refunds and skips",
        "repeated holds",
        "repeated plan",
        "snapshot after a plan",
    ];
    assert_cases((0..12).map(run_scenario), &expected);
}

/// Only a source that ignores its own supply cap can send these holds, so no ledger produces them.
#[test]
fn supply_cap_inside_a_batch_equals_sequential_execution() {
    let run_scenario = |seed| {
        let mut scenario = Scenario::new(seed, ProtocolVersion::V4);
        let mut head = scenario.add_signing_point(A);
        Arc::make_mut(&mut head).head.channels[B.index()].sent_count = u64::MAX;
        scenario.apply_control(B, Control::RecordHeads { head, dependencies: Vec::new() });
        // The sum of one batch can exceed `u64::MAX`.
        let max_amount = Amount::MAX.get() >> (seed % 6);
        for _ in 0..8 {
            let first_sequence = scenario.regions[B.index()].model.decisions.len() as u64;
            let mut holds = HoldBatch { first_sequence, ..HoldBatch::default() };
            for _ in 0..scenario.random.random_range(1..=MAX_CHANNEL_BATCH_SIZE) {
                let limit = *[100, max_amount].choose(&mut scenario.random).unwrap();
                let amount = Amount::new(scenario.random.random_range(1..=limit)).unwrap();
                holds.transfers.push(Transfer { amount, ..scenario.draw_transfer(A) });
            }
            scenario.execute(B, Vec::new(), vec![Command::DeliverHolds(A, holds)]);
        }
        let outcomes = &scenario.add_signing_point(B).head.channels[A.index()];
        assert_eq!(outcomes.outcomes.size, outcomes.decided_count.div_ceil(256));
        scenario
    };
    assert_cases((0..12).map(run_scenario), &["credit after the supply cap"]);
}
