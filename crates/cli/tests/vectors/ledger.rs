//! A short history of two regions, executed by the state machine with fixed keys and times.

use std::ops::Range;
use std::sync::Arc;

use zledger_merkle::{MemoryTree, prove_inclusion, prove_range};
use zledger_state::{BlockResults, Ledger, MemoryOutbox};
use zledger_types::encoding::Format;
use zledger_types::view::RegionView;
use zledger_types::*;

pub const SG: RegionId = RegionId(0);
pub const FRA: RegionId = RegionId(1);

pub const START_TIME_MS: u64 = 1_800_000_000_000;
const REPLICA_COUNT: u8 = 3;

/// An event's region, height and index.
pub type Location = (RegionId, u64, u32);

pub const SETTLEMENT: Location = (SG, 2, 0);
pub const REJECTION: Location = (SG, 2, 1);
pub const CREDITED_HOLD: Location = (SG, 2, 2);
pub const REFUSED_HOLD: Location = (SG, 2, 3);
pub const CREDIT: Location = (FRA, 2, 1);
pub const REFUSAL: Location = (FRA, 2, 2);
pub const RELEASE: Location = (SG, 3, 1);
pub const REFUND: Location = (SG, 3, 2);

pub struct History {
    pub genesis: Arc<Genesis>,
    pub regions: [RegionHistory; 2],
    /// They cover, in turn, the holds, the decisions, and the release and refund.
    pub checkpoints: Vec<Checkpoint>,
}

pub struct RegionHistory {
    ledger: Ledger,
    pub outbox: MemoryOutbox,
    pub headers: Vec<BlockHeader>,
    /// By block.
    pub events: Vec<Vec<Event<'static>>>,
    blocks: Vec<(Block, BlockResults)>,
}

pub fn build_tree<T: Format>(values: &[T]) -> MemoryTree {
    MemoryTree::from_leaves(values.iter().map(Format::compute_hash).collect())
}

pub fn create_account(region: RegionId, bank: u16, number: u64) -> AccountId {
    AccountId::new(region, BankId(bank), number).unwrap()
}

fn create_key(region: RegionId, replica: u8) -> SigningKey {
    SigningKey::from_bytes(&[16 * region.0 + replica + 1; 32])
}

pub fn create_transfer(number: u8, credit_account: AccountId, amount: u64) -> Transfer {
    Transfer {
        id: TransferId([number; 16]),
        debit_account: create_account(SG, 1, 1001),
        credit_account,
        amount: Amount::new(amount).unwrap(),
        currency: "EUR".parse().unwrap(),
        reference: None,
        deadline_ms: None,
    }
}

fn create_genesis() -> Genesis {
    let create_region = |region, name: &str, banks: [u16; 2]| Region {
        name: name.into(),
        banks: banks.map(BankId).into(),
        replica_keys: (0..REPLICA_COUNT).map(|index| (&create_key(region, index)).into()).collect(),
    };
    let regions = vec![create_region(SG, "sg", [1, 2]), create_region(FRA, "fra", [17, 300])];
    Genesis::with_protocol_version(regions, zledger_types::ProtocolVersion::V1).unwrap()
}

/// One request of every type other than a transfer, and a second currency.
pub fn list_setup_requests() -> Vec<Request> {
    let [euro, yen] = ["EUR", "JPY"].map(|code| code.parse().unwrap());
    let [payer, payee] = [create_account(SG, 1, 1001), create_account(SG, 2, 7)];
    let largest = create_account(SG, 2, AccountId::MAX_NUMBER);
    let change = |number, account, amount, currency| SupplyChange {
        id: TransferId([number; 16]),
        account,
        amount: Amount::new(amount).unwrap(),
        currency,
    };
    let change_status = |number, action, is_by_operator| {
        let id = TransferId([number; 16]);
        Request::ChangeAccount(StatusChange { id, account: largest, action, is_by_operator })
    };
    let items = [payer, payee].map(|account| (account, Amount::new(50_000).unwrap())).into();
    vec![
        Request::OpenAccount(payer, euro),
        Request::OpenAccount(payee, euro),
        Request::OpenAccount(largest, yen),
        Request::IssueBulk(BulkIssuance { id: TransferId([0xa1; 16]), currency: euro, items }),
        Request::Issue(change(0xa2, largest, Amount::MAX.get(), yen)),
        Request::Redeem(change(0xa3, payee, 128, euro)),
        change_status(0xa4, AccountAction::Freeze, true),
        change_status(0xa5, AccountAction::Unfreeze, true),
        change_status(0xa6, AccountAction::Close, false),
    ]
}

fn list_transfers() -> Vec<Request> {
    let credited = Transfer {
        reference: Some("Rechnung Nr. 7, 125,50 \u{20ac}".into()),
        deadline_ms: Some(START_TIME_MS + 3_600_000),
        ..create_transfer(3, create_account(FRA, 17, 1), 12_550)
    };
    let transfers = [
        create_transfer(1, create_account(SG, 2, 7), 10_000),
        create_transfer(2, create_account(SG, 2, 7), 1_000_000),
        credited,
        create_transfer(4, create_account(FRA, 300, 404), 1),
        create_transfer(5, create_account(SG, 2, 7), 2),
    ];
    transfers.map(Request::Transfer).into()
}

impl History {
    pub fn new() -> Self {
        let mut history = Self::create_empty();
        history.settle_transfers();
        history
    }

    pub fn create_empty() -> Self {
        let genesis = Arc::new(create_genesis());
        let regions = [SG, FRA].map(|region| RegionHistory {
            ledger: Ledger::new(genesis.clone(), region),
            outbox: MemoryOutbox::default(),
            headers: Vec::new(),
            events: Vec::new(),
            blocks: Vec::new(),
        });
        Self { genesis, regions, checkpoints: Vec::new() }
    }

    fn settle_transfers(&mut self) {
        let record = |head| Command::Control(Control::RecordHeads { head, dependencies: vec![] });
        let opening = Request::OpenAccount(create_account(FRA, 17, 1), "EUR".parse().unwrap());
        self.execute_block(SG, list_setup_requests(), vec![]);
        self.execute_block(FRA, vec![opening], vec![]);
        let source = self.execute_block(SG, list_transfers(), vec![]);
        let first_entry = self.add_checkpoint(vec![Some(source.clone()), None]);

        let holds = HoldBatch::decode(self.get_channel_batch(SG, Stream::Holds)).unwrap();
        let commands = vec![record(source), Command::DeliverHolds(SG, holds)];
        let destination = self.execute_block(FRA, vec![], commands);
        self.add_checkpoint(vec![None, Some(destination.clone())]);

        let outcomes = OutcomeBatch::decode(self.get_channel_batch(FRA, Stream::Outcomes)).unwrap();
        let commands = vec![record(destination.clone()), Command::DeliverOutcomes(FRA, outcomes)];
        self.execute_block(SG, vec![], commands);
        let commands = list_controls(first_entry, destination, &self.create_signer(SG, 0))
            .map(Command::Control)
            .into();
        let source = self.execute_block(SG, vec![], commands);
        self.add_checkpoint(vec![Some(source), None]);
    }

    /// Executes a signing point, and certifies its head.
    pub fn execute_block(
        &mut self,
        region: RegionId,
        requests: Vec<Request>,
        commands: Vec<Command>,
    ) -> Arc<CertifiedHead> {
        let block =
            Block { time_ms: self.get_time_ms(), is_signing_point: true, requests, commands };
        let history = &mut self.regions[region.index()];
        let execution = history.ledger.execute(&block, &mut history.outbox).unwrap();
        let mut events = Vec::new();
        execution.results.visit_events(&block, |event| events.push(event.into_owned()));
        history.headers.push(execution.header);
        history.events.push(events);
        history.blocks.push((block, execution.results));
        self.certify_head(execution.signing_point.unwrap().head)
    }

    pub fn add_checkpoint(&mut self, heads: Vec<Option<Arc<CertifiedHead>>>) -> GlobalEntry {
        let proposal = CheckpointProposal { time_ms: self.get_time_ms(), cut: Cut(heads) };
        let entry = GlobalEntry { term: 1, proposal: Some(proposal) };
        self.checkpoints.push(Checkpoint::derive(&self.genesis, self.checkpoints.last(), &entry));
        entry
    }

    fn get_time_ms(&self) -> u64 {
        START_TIME_MS
            + self.regions.iter().map(|region| 250 * region.headers.len() as u64).sum::<u64>()
    }

    /// Returns the only channel batch of the `stream` that `region` sends.
    pub fn get_channel_batch(&self, region: RegionId, stream: Stream) -> &[u8] {
        &self.regions[region.index()].outbox.get_channel_batches(RegionId(1 - region.0), stream)[0]
    }

    pub fn get_view(&self, region: RegionId) -> RegionView {
        self.regions[region.index()].ledger.get_view()
    }

    pub fn get_event(&self, (region, height, index): Location) -> &Event<'static> {
        &self.regions[region.index()].events[height as usize - 1][index as usize]
    }

    pub fn create_signer(&self, region: RegionId, replica: u8) -> Signer {
        Signer { ledger: self.genesis.id(), region, replica, key: create_key(region, replica) }
    }

    /// Signs `head` with replicas 0 and 2.
    pub fn certify_head(&self, head: Head) -> Arc<CertifiedHead> {
        let sign = |replica| self.create_signer(head.region, replica).sign(head.compute_hash());
        Arc::new(CertifiedHead { signatures: [0, 2].map(sign).into(), head })
    }

    pub fn create_receipt(&self, region: RegionId, height: u64, indexes: Range<u32>) -> Receipt {
        let history = &self.regions[region.index()];
        let (header, (block, results)) =
            (history.headers[height as usize - 1], &history.blocks[height as usize - 1]);
        let tree = MemoryTree::from_leaves(results.list_leaves(block, 0..u32::MAX));
        let events = results.list_proven_events(block, indexes.clone());
        let range = indexes.start.into()..indexes.end.into();
        let Ok(proof) = prove_range(&tree, range, header.events.size);
        Receipt {
            header,
            signature: self.create_signer(region, 1).sign(header.compute_hash()),
            first_index: indexes.start,
            events: events.into_iter().map(Event::into_owned).collect(),
            proof,
        }
    }

    /// Returns the tree of the first `number` checkpoints.
    pub fn get_checkpoint_tree(&self, number: u64) -> TreeHead {
        build_tree(&self.checkpoints[..number as usize]).head()
    }

    pub fn create_proof(&self, number: u64, locations: &[Location]) -> TransferProof {
        let checkpoint = self.checkpoints[number as usize - 1].clone();
        let prove_event = |&(region, height, index): &Location| {
            let Receipt { header, mut events, proof, .. } =
                self.create_receipt(region, height, index..index + 1);
            let headers = build_tree(&self.regions[region.index()].headers);
            let Ok(header_path) =
                prove_inclusion(&headers, height - 1, checkpoint.cut.get_height(region));
            EventProof { event: events.remove(0), index, event_path: proof, header, header_path }
        };
        let steps = locations.iter().map(prove_event).collect();
        let Ok(checkpoint_path) =
            prove_inclusion(&build_tree(&self.checkpoints), number - 1, number);
        TransferProof { checkpoint, checkpoint_path, steps, outcome: None }
    }

    /// Adds the only outcome batch, under the head in checkpoint `head_number`, to a proof.
    pub fn create_outcome_proof(
        &self,
        (number, head_number): (u64, u64),
        locations: &[Location],
    ) -> TransferProof {
        let channel_batch =
            OutcomeBatch::decode(self.get_channel_batch(FRA, Stream::Outcomes)).unwrap();
        let earlier = (head_number < number).then(|| {
            let Ok(path) = prove_inclusion(&build_tree(&self.checkpoints), head_number - 1, number);
            EarlierCheckpoint {
                checkpoint: self.checkpoints[head_number as usize - 1].clone(),
                path,
            }
        });
        let outcome = Some(OutcomeProof { channel_batch, index: 0, path: Vec::new(), earlier });
        TransferProof { outcome, ..self.create_proof(number, locations) }
    }
}

/// One command of every type other than `RecordHeads`.
fn list_controls(entry: GlobalEntry, head: Arc<CertifiedHead>, signer: &Signer) -> [Control; 6] {
    let reason = "the disk was not replaced".to_owned();
    let statement =
        DiskStatement { region: SG, incarnation: u64::MAX, time_ms: START_TIME_MS, reason };
    let link = LinkState {
        mode: LinkMode::Reconciling,
        changed_at_ms: START_TIME_MS,
        relapse_count: 1,
        target_count: 2,
        autonomous_entries: 3,
    };
    let entries = vec![entry, GlobalEntry { term: 2, proposal: None }];
    let alarm = Alarm { region: FRA, kind: AlarmKind::Rollback, evidence: vec![head], proof: None };
    [
        Control::SetLinkState(FRA, link),
        Control::WriteGlobalLog { term: 2, vote: Some(FRA), first_index: 1, entries },
        Control::CommitGlobalLog(1),
        Control::SetReadableCheckpoint(1),
        Control::RaiseAlarm(Arc::new(alarm)),
        Control::RecordAttestation(Box::new(DiskAttestation::new(statement, signer))),
    ]
}
