//! Rebuilds `sg` from the evidence of `fra`, with deliveries in orders that a link rarely produces.

use std::sync::Arc;

use zledger_consensus::Configuration;
use zledger_state::MemoryOutbox;
use zledger_types::encoding::Format;
use zledger_types::service::{
    ChannelStatement, ChannelTraffic, EvidencePage, EvidenceQuery, ReturnCursor, ReturnRequest,
    Status, TransferRecord,
};
use zledger_types::*;

use super::*;
use crate::decode_block;

const SG: RegionId = RegionId(0);
const FRA: RegionId = RegionId(1);

struct Chain {
    signer: Signer,
    ledger: Ledger,
    outbox: MemoryOutbox,
    heads: BackupHeads,
    /// What the chain has exchanged with the other region.
    traffic: ChannelTraffic,
}

fn create_key(region: RegionId) -> SigningKey {
    SigningKey::from_bytes(&[region.0 + 1; 32])
}

fn create_account(region: RegionId, bank: u16) -> AccountId {
    AccountId::new(region, BankId(bank), 1).unwrap()
}

fn create_payment(id: u8, payer_bank: u16, payee_bank: u16) -> Transfer {
    Transfer {
        id: TransferId([id; 16]),
        debit_account: create_account(FRA, payer_bank),
        credit_account: create_account(SG, payee_bank),
        amount: Amount::new(100).unwrap(),
        currency: "JPY".parse().unwrap(),
        reference: None,
        // It has passed by the time of the rebuild.
        deadline_ms: Some(1000),
    }
}

fn create_outgoing_payment(id: u8) -> Transfer {
    Transfer {
        debit_account: create_account(SG, 2),
        credit_account: create_account(FRA, 2),
        ..create_payment(id, 1, 1)
    }
}

fn create_return(original: &Transfer) -> Transfer {
    let (status, position) = (Status::Settled, Position { height: 9, index: 0 });
    let record = TransferRecord { transfer: original.clone(), status, position, time_ms: 0 };
    let content = ReturnContent {
        return_id: "R".into(),
        reason_code: None,
        text: None,
        payment: None,
        is_flagged: false,
    };
    let Transfer { amount, currency, .. } = *original;
    let request =
        ReturnRequest { amount, currency, deadline_ms: None, alternative_digest: None, content };
    ReturnCursor::new(record).unwrap().create_transfer(&request).unwrap()
}

impl Chain {
    /// Gives banks 1 and 2 an account with 1000.
    fn new(genesis: &Arc<Genesis>, region: RegionId) -> Self {
        let mut chain = Self {
            signer: Signer { ledger: genesis.id(), region, replica: 0, key: create_key(region) },
            ledger: Ledger::new(genesis.clone(), region),
            outbox: MemoryOutbox::default(),
            heads: BackupHeads::default(),
            traffic: ChannelTraffic { first_height: 1, ..Default::default() },
        };
        let (currency, amount) = ("JPY".parse().unwrap(), Amount::new(1000).unwrap());
        for account in [1, 2].map(|bank| create_account(region, bank)) {
            let issuance = SupplyChange { id: TransferId([0; 16]), account, amount, currency };
            chain.submit(Request::OpenAccount(account, currency));
            chain.submit(Request::Issue(issuance));
        }
        chain
    }

    fn execute(&mut self, block: Block) -> zledger_state::Execution {
        let execution = self.ledger.execute(&block, &mut self.outbox).unwrap();
        self.heads.record_block(&self.ledger, &execution);
        execution
    }

    fn submit(&mut self, request: Request) {
        let block = Block { requests: vec![request.clone()], ..Block::default() };
        match (self.execute(block).results.outcomes[0], request) {
            (Outcome::Held { sequence }, Request::Transfer(transfer)) => {
                let time_ms = get_unix_ms(self.ledger.time_ms());
                self.traffic.sent_holds.push((NumberedHold { sequence, transfer }, time_ms));
            }
            (outcome, _) => assert_eq!(outcome, Outcome::Settled),
        }
    }

    fn administer(&mut self, action: AdminAction) {
        let (id, operator) = (TransferId([0; 16]), Default::default());
        self.submit(Request::Administer(Box::new(AdminRequest { id, operator, action })));
    }

    fn certify_head(&mut self, time_ms: u64) -> Arc<CertifiedHead> {
        let block = Block { is_signing_point: true, time_ms, ..Block::default() };
        let head = self.execute(block).signing_point.unwrap().head;
        Arc::new(CertifiedHead { signatures: vec![self.signer.sign(head.compute_hash())], head })
    }

    /// Records a new head of `source`, and applies the last channel batch of `stream`.
    fn receive(&mut self, source: &mut Self, stream: Option<Stream>) {
        let (head, peer) = (source.certify_head(0), source.signer.region);
        let mut commands =
            vec![Command::Control(Control::RecordHeads { head, dependencies: Vec::new() })];
        commands.extend(stream.map(|stream| {
            let bytes =
                source.outbox.get_channel_batches(self.signer.region, stream).last().unwrap();
            if stream == Stream::Holds {
                self.traffic.received_holds.push(HoldBatch::decode(bytes).unwrap());
                Command::DeliverHolds(peer, HoldBatch::decode(bytes).unwrap())
            } else {
                self.traffic.received_outcomes.push(OutcomeBatch::decode(bytes).unwrap());
                Command::DeliverOutcomes(peer, OutcomeBatch::decode(bytes).unwrap())
            }
        }));
        self.execute(Block { commands, ..Block::default() });
    }

    fn list_balances(&self) -> [(u64, u64); 2] {
        let get_account = |bank| self.ledger.get_account(create_account(self.signer.region, bank));
        [1, 2]
            .map(|bank| get_account(bank).map(|account| (account.available, account.held)).unwrap())
    }
}

struct Fixture {
    genesis: Arc<Genesis>,
    lost: Chain,
    peer: Chain,
}

impl Fixture {
    /// `sg` has decided `payments`, and `fra` has applied none of the outcomes.
    fn new(payments: &[&Transfer]) -> Self {
        Self::create_at_version(payments, ProtocolVersion::LATEST)
    }

    fn create_at_version(payments: &[&Transfer], version: ProtocolVersion) -> Self {
        let regions = [("sg", SG), ("fra", FRA)].map(|(name, id)| Region {
            name: name.into(),
            banks: Vec::new(),
            replica_keys: vec![(&create_key(id)).into()],
        });
        let genesis = Arc::new(Genesis::with_protocol_version(regions.into(), version).unwrap());
        let [mut lost, mut peer] = [SG, FRA].map(|region| Chain::new(&genesis, region));
        payments.iter().for_each(|&payment| peer.submit(Request::Transfer(payment.clone())));
        lost.receive(&mut peer, Some(Stream::Holds));
        Self { genesis, lost, peer }
    }

    fn send_lost_hold(&mut self, id: u8, time_ms: u64) {
        self.lost.execute(Block { time_ms, ..Block::default() });
        self.lost.submit(Request::Transfer(create_outgoing_payment(id)));
    }

    fn collect_evidence(&mut self, backup: &Ledger) -> EvidenceCollector {
        let head = self.peer.certify_head(2000);
        let view = self.peer.ledger.get_view();
        let (mut cut, channel) = (view.foreign_heads.clone(), &view.channels[SG.index()]);
        cut.raise_head(&head);
        let (applied, mut received_outcomes) =
            (&self.peer.traffic.received_outcomes, zledger_merkle::Frontier::default());
        applied.iter().for_each(|batch| received_outcomes.push(batch.compute_hash()));
        let streamed_count = applied.last().map_or(0, OutcomeBatch::get_end);
        // A replica that serves evidence can be ahead of its region's certified head.
        let mut members = view.membership.history.clone();
        let first = members.get_latest(FRA).clone();
        let set = MemberSet {
            number: 1,
            previous: first.compute_link(),
            height: view.height + 1,
            ..first
        };
        let signatures = vec![self.peer.signer.sign(set.compute_hash())];
        members.insert(&Arc::new(EndorsedMemberSet { set, signatures })).unwrap();
        let statement = ChannelStatement {
            known_height: cut.get_height(SG),
            cut,
            members,
            delivered_hold_batches: view.peers[SG.index()].delivered_hold_batches,
            received_outcomes: received_outcomes.head(),
            sendable_count: channel.cancellations.sendable_count,
            streamed_count,
            final_count: view.peers[SG.index()].resolved_count - streamed_count,
            alarm_epoch: view.administration.readmissions.find_last_alarm_epoch(SG),
        };
        let outcomes = self.peer.outbox.get_channel_batches(SG, Stream::Outcomes).iter();
        let outcomes = Vec::from_iter(outcomes.map(|bytes| OutcomeBatch::decode(bytes).unwrap()));
        let mut collector = EvidenceCollector::new(backup, FRA);
        while let Some(query) = collector.get_next_query() {
            let page = match query {
                EvidenceQuery::Statement | EvidenceQuery::Preview => {
                    EvidencePage::Statement(statement.clone().into())
                }
                EvidenceQuery::Blocks(_) => EvidencePage::Blocks(self.peer.traffic.clone()),
                EvidenceQuery::Outcomes(_) => EvidencePage::Outcomes(outcomes.clone()),
            };
            collector.add_page(page).unwrap();
        }
        collector
    }

    /// Approves the readmission from `backup`. Returns the rebuild blocks, and their evidence.
    fn plan_rebuild(
        &mut self,
        backup: &mut Chain,
        verdict: Option<HoldVerdict>,
    ) -> io::Result<(Vec<Entry>, [EvidenceCollector; 1])> {
        let (base, attestation) = (backup.ledger.get_block_tree(), "stopped".into());
        let request = ReadmissionRequest { region: SG, epoch: 1, base, attestation };
        self.peer.administer(AdminAction::ApproveReadmission(request.clone()));
        let peers = [self.collect_evidence(&backup.ledger)];
        let options = RebuildOptions {
            request,
            operator: Default::default(),
            decision: verdict.map(|verdict| (verdict, "test".into())),
            receipts: Vec::new(),
            lost_writes: Vec::new(),
            time_ms: 2000,
            missed_requests: Vec::new(),
            host_sets: Vec::new(),
        };
        let (Chain { ledger, outbox, heads, .. }, last) = (backup, Entry::default());
        Ok((
            plan_readmission(&self.genesis, ledger, outbox, (&last, heads), &peers, &options)?,
            peers,
        ))
    }

    /// Readmits `sg` from a backup with one hold of 100 on a connected link, which a signing point
    /// may follow. Returns the balances of its payer, and the reason of its cancellation.
    fn readmit_with_hold(&mut self, has_signing_point: bool) -> ((u64, u64), Option<Reason>) {
        let mut backup = Chain::new(&self.genesis, SG);
        backup.submit(Request::Transfer(create_outgoing_payment(1)));
        backup.execute(Block { is_signing_point: has_signing_point, ..Block::default() });
        self.plan_rebuild(&mut backup, Some(HoldVerdict::Deliver)).unwrap();
        let masks = &backup.ledger.get_view().channels[FRA.index()].cancellations.masks;
        (backup.list_balances()[1], masks.find_reason(0))
    }

    /// Readmits `sg` from before its first delivery, and applies its outcomes in `fra`. Returns the
    /// indeterminate sequence numbers, and the balances of `sg` and `fra`.
    fn readmit(mut self, verdict: Option<HoldVerdict>) -> (Vec<u64>, [[(u64, u64); 2]; 2]) {
        let [mut planned, mut restored] = [SG; 2].map(|region| Chain::new(&self.genesis, region));
        let (entries, peers) = self.plan_rebuild(&mut planned, verdict).unwrap();
        for entry in entries {
            restored.execute(decode_block(&entry).unwrap());
        }
        let sent = restored.outbox.get_channel_batches(FRA, Stream::Holds).iter();
        let sent = Vec::from_iter(sent.map(|bytes| HoldBatch::decode(bytes).unwrap()));
        assert_eq!(sent, self.peer.traffic.received_holds);
        self.peer.receive(&mut restored, Some(Stream::Outcomes));
        let sequences = Vec::from_iter(list_indeterminate_holds(&peers).map(|hold| hold.sequence));
        let decisions = &restored.ledger.administration().readmissions.records[0].decisions;
        assert_eq!(
            Vec::from_iter(decisions.iter().flat_map(|decision| decision.sequences.clone())),
            sequences
        );
        (sequences, [restored.list_balances(), self.peer.list_balances()])
    }
}

/// Bank 2 uses the id of the returned payment too. Bank 3 has no account, so that the lost head's
/// tallies prove nothing.
#[test]
fn returned_payment_is_credited_under_either_verdict() {
    let payments = [create_payment(7, 2, 1), create_payment(7, 1, 1), create_payment(8, 1, 3)];
    for verdict in [HoldVerdict::Refund, HoldVerdict::Deliver] {
        let mut fixture = Fixture::new(&payments.each_ref());
        fixture.lost.submit(Request::Transfer(create_return(&payments[1])));
        fixture.peer.receive(&mut fixture.lost, Some(Stream::Holds));
        assert_eq!(
            fixture.readmit(Some(verdict)),
            (vec![0, 2], [[(1000, 0); 2]; 2]),
            "{verdict:?}"
        );
    }
}

#[test]
fn holds_that_a_lost_head_has_credited_need_no_verdict() {
    let mut fixture = Fixture::new(&[&create_payment(7, 1, 1), &create_payment(8, 2, 1)]);
    fixture.peer.receive(&mut fixture.lost, None);
    assert_eq!(fixture.readmit(None), (vec![], [[(1200, 0), (1000, 0)], [(900, 0); 2]]));
}

#[test]
fn holds_beyond_the_lost_head_stay_indeterminate() {
    let mut fixture = Fixture::new(&[&create_payment(7, 1, 1)]);
    fixture.peer.receive(&mut fixture.lost, None);
    fixture.peer.submit(Request::Transfer(create_payment(8, 2, 1)));
    let balances = [[(1100, 0), (1000, 0)], [(900, 0), (1000, 0)]];
    assert_eq!(fixture.readmit(Some(HoldVerdict::Refund)), (vec![1], balances));
}

#[test]
fn rebuilt_holds_keep_their_times_within_one_channel_batch() {
    let mut fixture = Fixture::new(&[&create_payment(7, 1, 1)]);
    for (id, time_ms) in [(1, 100), (2, 100), (3, 1700)] {
        fixture.send_lost_hold(id, time_ms);
    }
    fixture.peer.receive(&mut fixture.lost, Some(Stream::Holds));
    assert_eq!(fixture.peer.traffic.received_holds[0].time_changes.len(), 1);
    assert_eq!(fixture.readmit(None), (vec![], [[(1100, 0), (700, 0)], [(900, 0), (1300, 0)]]));
}

#[test]
fn rebuilt_holds_keep_a_time_that_a_lost_reset_has_decreased() {
    let mut fixture = Fixture::new(&[&create_payment(7, 1, 1)]);
    fixture.send_lost_hold(1, 900_000);
    fixture.lost.administer(AdminAction::ResetTime);
    fixture.send_lost_hold(2, LedgerTime { epoch: 1, unix_ms: 100 }.pack());
    fixture.peer.receive(&mut fixture.lost, Some(Stream::Holds));
    assert_eq!(fixture.peer.traffic.received_holds[0].get_time_ms(1), 100);
    assert_eq!(fixture.readmit(None), (vec![], [[(1100, 0), (800, 0)], [(900, 0), (1200, 0)]]));
}

#[test]
fn rebuilt_credits_are_booked_at_the_times_of_their_holds() {
    let mut fixture = Fixture::new(&[&create_payment(7, 1, 1)]);
    fixture.peer.receive(&mut fixture.lost, Some(Stream::Outcomes));
    for (id, time_ms) in [(1, 300), (2, 600)] {
        fixture.send_lost_hold(id, time_ms - 100);
        fixture.peer.receive(&mut fixture.lost, Some(Stream::Holds));
        fixture.peer.execute(Block { time_ms, ..Block::default() });
        fixture.peer.submit(Request::Transfer(create_payment(id, 1, 1)));
        fixture.lost.receive(&mut fixture.peer, Some(Stream::Holds));
        fixture.peer.receive(&mut fixture.lost, Some(Stream::Outcomes));
    }
    let (entries, _) = fixture.plan_rebuild(&mut Chain::new(&fixture.genesis, SG), None).unwrap();
    let (mut credit_times, mut hold_times) = (Vec::new(), Vec::new());
    let mut restored = Chain::new(&fixture.genesis, SG);
    for block in entries.iter().map(|entry| decode_block(entry).unwrap()) {
        restored.execute(block.clone());
        if block.commands.iter().any(|command| command.get_holds().is_some()) {
            credit_times.push(restored.ledger.time_ms());
        } else if matches!(block.requests[..], [Request::Transfer(_)]) {
            hold_times.push(restored.ledger.time_ms());
        }
    }
    assert_eq!((credit_times, hold_times), (vec![0, 300, 600], vec![200, 500]));
}

/// Nothing that survives shows the lost cancellation, so every such backup must end in a refund.
#[test]
fn undecided_hold_after_the_last_signing_point_of_the_backup_is_cancelled() {
    let mut fixture = Fixture::new(&[&create_payment(7, 1, 1)]);
    fixture.lost.execute(Block {
        commands: vec![Command::Control(Control::SetHeadConfirmed(FRA, true))],
        ..Block::default()
    });
    fixture.send_lost_hold(1, 0);
    let hold = NumberedHold { sequence: 0, transfer: create_outgoing_payment(1) };
    fixture.lost.submit(Request::Cancel(hold.into()));
    assert_eq!(fixture.readmit_with_hold(false), ((1000, 0), Some(Reason::Cancelled)));
}

#[test]
fn undecided_hold_before_the_last_signing_point_of_the_backup_stays_held() {
    let mut fixture = Fixture::new(&[&create_payment(7, 1, 1)]);
    assert_eq!(fixture.readmit_with_hold(true), ((900, 100), None));
}

/// Plans a rebuild from a backup that has decided `payment`, which `fra` has refunded by a verdict.
fn plan_after_refund_verdict(payment: &Transfer) -> io::Result<()> {
    let mut fixture = Fixture::new(&[payment]);
    let alarm = Alarm { region: SG, kind: AlarmKind::Rollback, evidence: Vec::new(), proof: None };
    let (ending, justification) = (HoldEnding::Refund, "test".into());
    let verdict = ChannelVerdict { destination: SG, ending, exceptions: Vec::new(), justification };
    let peer = &mut fixture.peer;
    peer.execute(Block {
        commands: vec![Command::Control(Control::RaiseAlarm(alarm.into()))],
        ..Block::default()
    });
    peer.administer(AdminAction::DecideHolds(verdict));
    let block = Block { commands: vec![Command::ApplyVerdict(SG, 1)], ..Block::default() };
    let outcomes = peer.execute(block).results.commands[0].get_runs()[0].outcomes.clone();
    peer.traffic.final_outcomes.push(outcomes);

    let mut backup = std::mem::replace(&mut fixture.lost, Chain::new(&fixture.genesis, SG));
    fixture.plan_rebuild(&mut backup, None).map(drop)
}

#[test]
fn backup_whose_decision_contradicts_a_final_outcome_is_refused() {
    let error = plan_after_refund_verdict(&create_payment(7, 1, 1)).unwrap_err().to_string();
    assert!(error.contains("disagree on the outcome of its hold 0"), "{error}");
}

/// Bank 3 has no account.
#[test]
fn backup_that_has_refused_a_hold_agrees_with_its_refund_by_a_verdict() {
    plan_after_refund_verdict(&create_payment(7, 1, 3)).unwrap();
}

/// The new epoch would send that set to its region, whose gateway may not know it yet.
#[test]
fn member_set_above_the_certified_head_is_not_recorded() {
    let mut fixture = Fixture::new(&[&create_payment(1, 1, 1)]);
    let mut backup = Chain::new(&fixture.genesis, SG);
    let (_, [evidence]) = fixture.plan_rebuild(&mut backup, Some(HoldVerdict::Deliver)).unwrap();
    assert_eq!(evidence.get_statement().members.get_latest(FRA).number, 1);
    assert_eq!(backup.ledger.get_view().membership.history.get_latest(FRA).number, 0);
}

/// The backup ends with a deposed leader's block, whose hold has the amount of the committed one.
#[test]
fn backup_with_another_hold_than_the_peer_has_decided_is_refused() {
    for has_signing_point in [false, true] {
        let mut fixture = Fixture::new(&[&create_payment(7, 1, 1)]);
        fixture.send_lost_hold(1, 0);
        fixture.peer.receive(&mut fixture.lost, Some(Stream::Holds));
        let mut backup = Chain::new(&fixture.genesis, SG);
        backup.submit(Request::Transfer(create_outgoing_payment(2)));
        backup.execute(Block { is_signing_point: has_signing_point, ..Block::default() });
        let error = fixture.plan_rebuild(&mut backup, None).map(drop).unwrap_err().to_string();
        assert!(error.contains("disagree on hold 0"), "{error}");
    }
}

/// The backup has decided more holds than the peer has outcomes of, so their trees differ in size.
#[test]
fn backup_with_another_outcome_than_the_peer_has_applied_is_refused() {
    let mut fixture = Fixture::new(&[&create_payment(7, 1, 1), &create_payment(8, 1, 3)]);
    let mut backup = Chain::new(&fixture.genesis, SG);
    let account = create_account(SG, 3);
    backup.submit(Request::OpenAccount(account, "JPY".parse().unwrap()));
    fixture.peer.submit(Request::Transfer(create_payment(9, 1, 1)));
    let head = fixture.peer.certify_head(0);
    let batches = fixture.peer.outbox.get_channel_batches(SG, Stream::Holds).iter();
    let deliveries = batches.map(|it| Command::DeliverHolds(FRA, HoldBatch::decode(it).unwrap()));
    let record = Command::Control(Control::RecordHeads { head, dependencies: Vec::new() });
    backup.execute(Block {
        commands: [record].into_iter().chain(deliveries).collect(),
        ..Block::default()
    });
    (0..4).for_each(|_| _ = fixture.lost.certify_head(0));
    fixture.peer.receive(&mut fixture.lost, Some(Stream::Outcomes));
    let error = fixture.plan_rebuild(&mut backup, None).map(drop).unwrap_err().to_string();
    assert!(error.contains("disagree on the outcome of its hold 1"), "{error}");
}

/// The peer's head has the time 2000, and the hold the deadline 50000.
#[test]
fn client_clock_that_no_peer_confirms_is_refused() {
    let payment = Transfer { deadline_ms: Some(50_000), ..create_payment(7, 1, 1) };
    let mut fixture = Fixture::new(&[&payment]);
    let backup = Chain::new(&fixture.genesis, SG);
    let peers = [fixture.collect_evidence(&backup.ledger)];
    let check = |peers: &[_], time_ms| require_confirmed_time(peers, [time_ms; 2]);
    check(&peers, 55_000).unwrap();
    assert!(check(&peers, 70_000).unwrap_err().to_string().contains("68000 ms ahead"));

    fixture.peer.certify_head(130_000);
    let peers = [fixture.collect_evidence(&backup.ledger)];
    check(&peers, 130_000).unwrap();
    assert!(check(&peers, 10_000).unwrap_err().to_string().contains("120000 ms behind"));
}

#[test]
fn lost_member_set_is_recorded_from_version_5_and_refused_before() {
    for version in [ProtocolVersion::V4, ProtocolVersion::V5] {
        let mut fixture = Fixture::create_at_version(&[&create_payment(1, 1, 1)], version);
        let first = fixture.genesis.get_member_history().get_latest(SG).clone();
        let set = MemberSet { number: 1, height: 5000, ..first };
        let signatures = vec![fixture.lost.signer.sign(set.compute_hash())];
        let record = Control::RecordMemberSet(Arc::new(EndorsedMemberSet { set, signatures }));
        fixture
            .peer
            .execute(Block { commands: vec![Command::Control(record)], ..Block::default() });
        let mut backup = Chain::new(&fixture.genesis, SG);
        match fixture.plan_rebuild(&mut backup, Some(HoldVerdict::Deliver)) {
            Ok((entries, _)) => {
                let configuration = entries.iter().find_map(Configuration::from_entry);
                assert_eq!((version, configuration.unwrap().number), (ProtocolVersion::V5, 1));
                let membership = backup.ledger.get_view().membership;
                assert_eq!(membership.get_signing_set(backup.ledger.height()).number, 1);
            }
            Err(error) => {
                assert_eq!(version, ProtocolVersion::V4, "{error}");
                assert!(error.to_string().contains("lacks member set 1"), "{error}");
            }
        }
    }
}
