//! A deterministic history of three regions, with one checkpoint for each round.

use std::sync::Arc;

use zledger_consensus::Entry;
use zledger_merkle::MemoryTree;
use zledger_state::{Ledger, MemoryOutbox};
use zledger_types::encoding::Format;
use zledger_types::*;

pub const NAMES: [&str; 3] = ["sg", "fra", "va"];
pub const SG: RegionId = RegionId(0);
pub const FRA: RegionId = RegionId(1);
pub const REPLICA_COUNT: u8 = 3;
const FIRST_ROTATED_SEED: u8 = 200;
const OTHER_ROTATED_SEED: u8 = 100;

/// One region's executed blocks.
#[derive(Clone)]
pub struct Chain {
    pub genesis: Arc<Genesis>,
    pub region: RegionId,
    pub blocks: Vec<ExportedBlock<'static>>,
    /// The log entries that were executed.
    pub entries: Vec<Entry>,
    pub checkpoints: Vec<Checkpoint>,
    pub head: Option<Arc<CertifiedHead>>,
}

impl Chain {
    pub fn create_signer(&self, replica: u8) -> Signer {
        let history = self.genesis.get_member_history();
        let expected = history.get_latest(self.region).get_voter_key(replica);
        let rotated_keys =
            [FIRST_ROTATED_SEED, OTHER_ROTATED_SEED].map(|it| create_rotated_key(it, replica));
        let key = rotated_keys.into_iter().find(|it| Some(it.into()) == expected);
        let key = key.unwrap_or_else(|| create_key(self.region, replica));
        Signer { ledger: self.genesis.id(), region: self.region, replica, key }
    }

    pub fn certify_head(&self, head: Head) -> Arc<CertifiedHead> {
        let signatures =
            (0..2).map(|replica| self.create_signer(replica).sign(head.compute_hash())).collect();
        Arc::new(CertifiedHead { head, signatures })
    }

    /// Returns member set 1, which replaces every key of the region above `height`.
    pub fn retire_keys(&self, height: u64) -> Arc<EndorsedMemberSet> {
        self.endorse_set(height, |set| replace_keys(set, FIRST_ROTATED_SEED))
    }

    /// Makes the region serve the set of [`Self::retire_keys`], and sign with its keys.
    pub fn rotate_keys(&mut self, height: u64) {
        self.serve_set(self.retire_keys(height));
    }

    /// Like [`Self::rotate_keys`], with other new keys.
    pub fn rotate_to_other_keys(&mut self, height: u64) {
        self.serve_set(self.endorse_set(height, |set| replace_keys(set, OTHER_ROTATED_SEED)));
    }

    /// Makes the region serve a member set 1 without its last replica.
    pub fn remove_last_replica(&mut self, height: u64) {
        self.serve_set(self.endorse_set(height, |set| _ = set.members.pop_last()));
    }

    fn endorse_set(&self, height: u64, edit: impl Fn(&mut MemberSet)) -> Arc<EndorsedMemberSet> {
        let first = self.genesis.get_member_history().get_chain(self.region)[0].set.clone();
        let mut set = MemberSet { number: 1, height, ..first };
        edit(&mut set);
        let signatures = (0..2).map(|it| self.create_signer(it).sign(set.compute_hash())).collect();
        Arc::new(EndorsedMemberSet { set, signatures })
    }

    fn serve_set(&mut self, endorsed: Arc<EndorsedMemberSet>) {
        Arc::make_mut(&mut self.genesis).add_member_set(&endorsed).unwrap();
    }

    pub fn build_tree(&self, tree: AuditTree) -> MemoryTree {
        MemoryTree::from_leaves(match tree {
            AuditTree::Blocks => {
                self.blocks.iter().map(|block| block.header.compute_hash()).collect()
            }
            AuditTree::Checkpoints => self.checkpoints.iter().map(Format::compute_hash).collect(),
        })
    }

    /// Returns the index of the block, and of the event in it, that records the request `id`.
    pub fn find_transfer(&self, id: TransferId) -> (usize, usize) {
        let is_match =
            |event: &Event| event.get_transfer().is_some_and(|transfer| transfer.id == id);
        let mut blocks = self.blocks.iter().enumerate();
        blocks
            .find_map(|(index, block)| Some((index, block.events.iter().position(is_match)?)))
            .unwrap()
    }

    /// Makes every header match its events and its predecessor again.
    pub fn rehash_blocks(&mut self) {
        let mut previous = self.genesis.id();
        for block in &mut self.blocks {
            (block.header.previous, block.header.events) =
                (previous, build_event_tree(block).head());
            previous = block.header.compute_hash();
        }
    }
}

pub fn build_event_tree(block: &ExportedBlock) -> MemoryTree {
    MemoryTree::from_leaves(compute_event_leaves(&block.events, 0).unwrap())
}

fn create_key(region: RegionId, replica: u8) -> SigningKey {
    SigningKey::from_bytes(&[region.0 * REPLICA_COUNT + replica; 32])
}

fn create_rotated_key(seed: u8, replica: u8) -> SigningKey {
    SigningKey::from_bytes(&[seed + replica; 32])
}

fn replace_keys(set: &mut MemberSet, seed: u8) {
    for (replica, member) in &mut set.members {
        member.key = (&create_rotated_key(seed, *replica)).into();
    }
}

/// Ledgers with another `first_bank` have the same keys and another id.
pub fn create_genesis(first_bank: u16) -> Arc<Genesis> {
    let regions = (0..).zip(NAMES).map(|(index, name)| Region {
        name: name.into(),
        banks: vec![BankId(if index == 0 { first_bank } else { u16::from(index) + 1 })],
        replica_keys: (0..REPLICA_COUNT)
            .map(|replica| (&create_key(RegionId(index), replica)).into())
            .collect(),
    });
    Arc::new(Genesis::new(regions.collect()).unwrap())
}

pub fn create_account_id(region: RegionId, number: u64) -> AccountId {
    AccountId::new(region, BankId(1), number).unwrap()
}

/// Request 0 of each round is a local transfer of 100 yen.
pub fn create_id(round: u8, index: u16) -> TransferId {
    TransferId((u128::from(round) << 16 | u128::from(index)).to_be_bytes())
}

/// Covers every type of request and most outcomes. Round 3 fills more than one channel batch.
fn list_requests(region: RegionId, round: u8) -> Vec<Request> {
    let (currency, peer) = ("JPY".parse().unwrap(), RegionId((region.0 + 1) % 3));
    let (own, amount) =
        (|number| create_account_id(region, number), |units| Amount::new(units).unwrap());
    let create_transfer = |index, credit_account, value| Transfer {
        id: create_id(round, index),
        debit_account: own(1),
        credit_account,
        amount: amount(value),
        currency,
        reference: None,
        deadline_ms: None,
    };
    let change_supply = |index, value| SupplyChange {
        id: create_id(round, index),
        account: own(2),
        amount: amount(value),
        currency,
    };
    if round == 1 {
        let items = vec![(own(1), amount(1_000_000)), (own(2), amount(5))];
        let issuance = Request::IssueBulk(BulkIssuance { id: create_id(1, 0), currency, items });
        return (1..=3)
            .map(|number| Request::OpenAccount(own(number), currency))
            .chain([issuance])
            .collect();
    }
    let actions = [AccountAction::Freeze, AccountAction::Unfreeze, AccountAction::Close];
    let (action, is_by_operator) = (actions[usize::from(round) % 3], round % 5 < 2);
    let transfers = [
        create_transfer(0, own(2), 100),
        create_transfer(1, own(2), 7),
        create_transfer(2, own(2), 2_000_000),
        create_transfer(3, create_account_id(peer, 2), 30),
        create_transfer(4, create_account_id(peer, 9), 40),
        create_transfer(5, create_account_id(peer, 3), 1),
        Transfer { deadline_ms: Some(1), ..create_transfer(6, create_account_id(peer, 2), 50) },
    ];
    let backlog = (20..if round == 3 { 620 } else { 0 })
        .map(|number| create_transfer(number, create_account_id(peer, 2), 1));
    let others = [
        Request::Issue(change_supply(10, 9)),
        Request::Redeem(change_supply(11, 8)),
        Request::OpenAccount(own(3), "EUR".parse().unwrap()),
        Request::ChangeAccount(StatusChange {
            id: create_id(round, 12),
            account: own(3),
            action,
            is_by_operator,
        }),
    ];
    transfers.into_iter().chain(backlog).map(Request::Transfer).chain(others).collect()
}

struct ExecutingRegion {
    ledger: Ledger,
    outbox: MemoryOutbox,
    chain: Chain,
}

impl ExecutingRegion {
    fn execute_block(&mut self, block: &Block) {
        let execution = self.ledger.execute(block, &mut self.outbox).unwrap();
        let (index, payload) = (execution.header.height, block.encode().into());
        self.chain.entries.push(Entry { index, term: 1, context: Default::default(), payload });
        let events = execution.results.list_proven_events(block, 0..u32::MAX);
        let events = events.into_iter().map(Event::into_owned).collect();
        self.chain.blocks.push(ExportedBlock { header: execution.header, events });
        self.chain
            .checkpoints
            .extend(execution.checkpoints.iter().map(|checkpoint| Checkpoint::clone(checkpoint)));
        if let Some(signing_point) = execution.signing_point {
            self.chain.head = Some(self.chain.certify_head(signing_point.head));
        }
    }

    fn list_deliveries(&self, peer: &Self) -> Vec<Command> {
        let (from, head) = (peer.chain.region, peer.chain.head.clone().unwrap());
        let view = &self.ledger.get_view().peers[from.index()];
        let list_channel_batches = |stream, start| {
            &peer.outbox.get_channel_batches(self.chain.region, stream)[start as usize..]
        };
        let holds = list_channel_batches(Stream::Holds, view.delivered_hold_batches).iter();
        let outcomes =
            list_channel_batches(Stream::Outcomes, view.delivered_outcome_batches).iter();
        std::iter::once(Command::Control(Control::RecordHeads { head, dependencies: Vec::new() }))
            .chain(holds.map(|bytes| Command::DeliverHolds(from, Format::decode(bytes).unwrap())))
            .chain(
                outcomes
                    .map(|bytes| Command::DeliverOutcomes(from, Format::decode(bytes).unwrap())),
            )
            .collect()
    }
}

/// Returns the honest chains. Those of fewer rounds are prefixes of them.
pub fn execute_rounds(round_count: u8) -> Vec<Chain> {
    execute_edited_rounds(create_genesis(1), round_count, |_, _, _| {})
}

/// Passes each block to `edit`, with its region and round, before it is executed and signed.
pub fn execute_edited_rounds(
    genesis: Arc<Genesis>,
    round_count: u8,
    edit: impl Fn(RegionId, u8, &mut Block),
) -> Vec<Chain> {
    let create_region = |region| {
        let (blocks, entries, checkpoints) = Default::default();
        let chain =
            Chain { genesis: genesis.clone(), region, blocks, entries, checkpoints, head: None };
        ExecutingRegion {
            ledger: Ledger::new(genesis.clone(), region),
            outbox: MemoryOutbox::default(),
            chain,
        }
    };
    let mut regions: Vec<_> = genesis.region_ids().map(create_region).collect();
    for round in 1..=round_count {
        let time_ms = 1000 * u64::from(round);
        let execute_block = |region: &mut ExecutingRegion, is_signing_point, requests, commands| {
            let mut block = Block { time_ms, is_signing_point, requests, commands };
            edit(region.chain.region, round, &mut block);
            region.execute_block(&block);
        };
        for region in &mut regions {
            execute_block(region, true, list_requests(region.chain.region, round), Vec::new());
        }
        for (to, from) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
            let commands = regions[to].list_deliveries(&regions[from]);
            execute_block(&mut regions[to], true, Vec::new(), commands);
        }
        let cut = Cut(regions.iter().map(|region| region.chain.head.clone()).collect());
        let entries =
            vec![GlobalEntry { term: 1, proposal: Some(CheckpointProposal { time_ms, cut }) }];
        let write =
            Control::WriteGlobalLog { term: 1, vote: None, first_index: round.into(), entries };
        let commands = [write, Control::CommitGlobalLog(round.into())].map(Command::Control);
        for region in &mut regions {
            execute_block(region, false, Vec::new(), commands.to_vec());
        }
    }
    regions.into_iter().map(|region| region.chain).collect()
}

/// Makes `block` activate version 4 if it has the requests of round 1.
pub fn activate_version_4(round: u8, block: &mut Block) {
    if round == 1 && !block.requests.is_empty() {
        let action = AdminAction::ActivateProtocolVersion(ProtocolVersion::V4);
        let (id, operator) = (TransferId([0xee; 16]), Default::default());
        block.requests.insert(0, Request::Administer(AdminRequest { id, operator, action }.into()));
    }
}

/// Returns a history that is the honest one until `sg` changes the first transfer of round 5 from
/// 100 to 101 yen, and in which every head and checkpoint is properly signed.
pub fn execute_forked_rounds(genesis: Arc<Genesis>, round_count: u8) -> Vec<Chain> {
    execute_edited_rounds(genesis, round_count, |region, round, block| {
        if let (SG, 5, Some(Request::Transfer(transfer))) =
            (region, round, block.requests.first_mut())
        {
            transfer.amount = Amount::new(101).unwrap();
        }
    })
}
