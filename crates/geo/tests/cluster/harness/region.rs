//! One region: its ledger, its log and its leader's gateway.

use std::sync::Arc;

use rand::RngExt;
use zledger_geo::{Gateway, GatewayConfig, GatewayOutput, GatewayStore};
use zledger_state::{Execution, Ledger};
use zledger_types::encoding::Format;
use zledger_types::view::RegionView;
use zledger_types::{
    AccountId, Amount, BankId, Block, CertifiedHead, Checkpoint, Command, Control, Currency, Cut,
    Genesis, Head, LedgerTime, LinkSettings, Now, PrefixProof, PriorityClass, RegionId, Request,
    Signer, SupplyChange, Transfer, TransferId, Tree,
};

use super::history::{ChannelBatchEdit, History};
use super::{NetworkEvent, Random};

pub const OPENING_BALANCE: u64 = 1_000_000_000;
const BUSY_SIGNING_POINT_INTERVAL_MS: u64 = 15;
const IDLE_SIGNING_POINT_INTERVAL_MS: u64 = 250;
/// A deposed leader keeps receiving and sending for this long.
const DEPOSED_LIFETIME_MS: u64 = 1500;

pub fn get_currency() -> Currency {
    "USD".parse().unwrap()
}

/// Only account 1 exists.
pub fn get_account_id(region: usize, number: u64) -> AccountId {
    AccountId::new(RegionId(region as u8), BankId(region as u16 + 1), number).unwrap()
}

pub struct Region {
    pub ledger: Ledger,
    pub view: Arc<RegionView>,
    pub gateway: Gateway<History>,
    pub config: GatewayConfig,
    pub log: Vec<Block>,
    /// The head of the last signing point, with its dependencies.
    pub cut: Cut,
    /// While set, blocks include no deliveries, as under a pacer without budget.
    pub is_drain_paused: bool,
    pub pending: Block,
    /// Applied to the holds for region 0 at the next signing point. Heads then commit to the
    /// result.
    pub channel_batch_edit: Option<ChannelBatchEdit>,
    /// Applied to every head before it is certified.
    pub head_edit: fn(&mut Head),
    /// The region whose leader the transport reports as a removed replica.
    pub retired_peer: Option<RegionId>,
    /// Without the keys that its chain lists, the region certifies no head.
    pub has_keys: bool,
    /// Blocks commit only at multiples of this, as on slow disks.
    pub commit_interval_ms: u64,
    pub history: History,
    /// The previous leader, and the time at which it stops.
    deposed: Option<(Gateway<History>, u64)>,
    signing_point_at_ms: u64,
    has_open_channel_batches: bool,
}

impl Region {
    pub fn new(genesis: Arc<Genesis>, signer: Arc<Signer>, seed: u64, now: Now) -> Self {
        let (account, currency) = (get_account_id(signer.region.index(), 1), get_currency());
        let amount = Amount::new(OPENING_BALANCE).unwrap();
        let issuance = SupplyChange { id: TransferId([0; 16]), account, amount, currency };
        let requests = vec![Request::OpenAccount(account, currency), Request::Issue(issuance)];
        let settings = LinkSettings::default();
        let disabled_detours = Default::default();
        let config = GatewayConfig {
            genesis,
            signer,
            settings,
            disabled_detours,
            seed,
            restore_height: 0,
            last_loss: None,
            creation_time_ms: now.unix_ms,
            min_planned_backlog: 1,
        };
        Self::drain_log(config, vec![Block { requests, ..Block::default() }], now)
    }

    fn drain_log(config: GatewayConfig, log: Vec<Block>, now: Now) -> Self {
        let mut ledger = Ledger::new(config.genesis.clone(), config.signer.region);
        let mut history = History::default();
        for block in &log {
            let execution = ledger.execute(block, &mut history).unwrap();
            history.append_block(&ledger, block, &execution);
        }
        let view = Arc::new(ledger.get_view());
        Self {
            gateway: Gateway::new(config.clone(), history.clone(), view.clone(), now).unwrap(),
            cut: Cut::new(view.peers.len()),
            is_drain_paused: false,
            pending: Block::default(),
            channel_batch_edit: None,
            head_edit: |_| {},
            retired_peer: None,
            has_keys: true,
            commit_interval_ms: 1,
            deposed: None,
            signing_point_at_ms: 0,
            has_open_channel_batches: true,
            ledger,
            view,
            config,
            log,
            history,
        }
    }

    /// Starts a gateway at the current view, on a store that has lost its checkpoints.
    pub fn start_gateway_without_history(&self) -> std::io::Result<Gateway<History>> {
        Gateway::new(self.config.clone(), History::default(), self.view.clone(), Now::default())
    }

    pub fn restore_backup(&mut self, height: u64, now: Now) {
        *self = Self::drain_log(self.config.clone(), self.log[..height as usize].to_vec(), now);
    }

    pub fn submit_transfer(&mut self, transfer: Transfer) {
        self.pending.requests.push(Request::Transfer(transfer));
    }

    pub fn is_drained(&self) -> bool {
        self.pending.requests.is_empty()
            && self.view.peers.iter().all(|peer| peer.resolved_count == peer.sent_count)
    }

    /// Commits a random prefix of the pending commands, and starts a new gateway.
    pub fn depose_leader(&mut self, now: Now, random: &mut Random) -> Execution {
        let commands = &mut self.pending.commands;
        commands.truncate(random.random_range(0..=commands.len()));
        let block = Block { commands: std::mem::take(commands), ..Block::default() };
        let execution = self.execute_block(block);
        let (config, history) = (self.config.clone(), self.history.clone());
        let gateway = Gateway::new(config, history, self.view.clone(), now).unwrap();
        let deposed = std::mem::replace(&mut self.gateway, gateway);
        self.deposed = Some((deposed, now.monotonic_ms() + DEPOSED_LIFETIME_MS));
        execution
    }

    /// Turns the last leader change into a crash.
    pub fn stop_deposed_leader(&mut self) {
        self.deposed = None;
    }

    pub fn handle_event(&mut self, now: Now, peer: RegionId, event: &NetworkEvent) {
        let deposed = self.deposed.iter_mut().map(|(gateway, _)| gateway);
        for gateway in deposed.chain([&mut self.gateway]) {
            match event {
                NetworkEvent::Connected if self.retired_peer == Some(peer) => {
                    gateway.handle_retired_connected(peer);
                }
                NetworkEvent::Connected => gateway.handle_connected(now, peer, None),
                NetworkEvent::Disconnected => gateway.handle_disconnected(peer),
                NetworkEvent::ProbeReply(rtt) => gateway.handle_probe_reply(now, peer, *rtt),
                NetworkEvent::Message(bytes) => gateway.handle_message(now, peer, bytes.clone()),
            }
        }
    }

    /// Commits what is pending, and adds a signing point when it is due.
    pub fn commit_block(&mut self, now: Now) -> Option<Execution> {
        if !now.monotonic_ms().is_multiple_of(self.commit_interval_ms) {
            return None;
        }
        let is_included =
            |command: &mut Command| !self.is_drain_paused || matches!(command, Command::Control(_));
        let commands: Vec<_> = self.pending.commands.extract_if(.., is_included).collect();
        let requests = std::mem::take(&mut self.pending.requests);
        self.has_open_channel_batches |= !requests.is_empty()
            || commands.iter().any(|command| {
                matches!(
                    command,
                    Command::DeliverHolds(..) | Command::Control(Control::SetLinkState(..))
                )
            });
        let interval_ms = if self.has_open_channel_batches {
            BUSY_SIGNING_POINT_INTERVAL_MS
        } else {
            IDLE_SIGNING_POINT_INTERVAL_MS
        };
        let is_signing_point = now.monotonic_ms() - self.signing_point_at_ms >= interval_ms;
        if !is_signing_point && requests.is_empty() && commands.is_empty() {
            return None;
        }
        let time = LedgerTime { epoch: self.view.administration.time_epoch, unix_ms: now.unix_ms };
        let execution = self.execute_block(Block {
            time_ms: time.pack(),
            is_signing_point,
            requests,
            commands,
        });
        self.gateway.handle_view(self.view.clone());
        if let Some(signing_point) = &execution.signing_point {
            (self.signing_point_at_ms, self.has_open_channel_batches) = (now.monotonic_ms(), false);
            self.cut = self.view.foreign_heads.clone();
            if let Some(edit_channel_batches) = self.channel_batch_edit.take() {
                self.history.rewrite_holds(RegionId(0), edit_channel_batches);
            }
            let mut head = signing_point.head.clone();
            head.channels[0].holds = self.history.get_hold_tree(RegionId(0));
            (self.head_edit)(&mut head);
            self.cut.raise_head(&self.certify_head(head));
            if self.has_keys {
                self.gateway.handle_head(self.cut.clone());
            }
        }
        Some(execution)
    }

    pub fn list_checkpoints(&self) -> Vec<Checkpoint> {
        let numbers = 1..=self.view.global.get_checkpoint_number();
        numbers.map(|number| self.history.read_checkpoint(number).unwrap()).collect()
    }

    pub fn prove_prefix(&self, old_height: u64, new_height: u64) -> PrefixProof {
        self.history.prove_prefix(Tree::Blocks, old_height, new_height).unwrap()
    }

    pub fn certify_head(&self, head: Head) -> Arc<CertifiedHead> {
        let signatures = vec![self.config.signer.sign(head.compute_hash())];
        Arc::new(CertifiedHead { head, signatures })
    }

    /// Queues the leader's proposals, and returns the other outputs. A deposed leader only sends.
    pub fn poll_output(&mut self, now: Now) -> Vec<GatewayOutput> {
        let mut outputs = Vec::new();
        self.deposed.take_if(|(_, end_ms)| now.monotonic_ms() >= *end_ms);
        if let Some((gateway, _)) = &mut self.deposed {
            gateway.tick(now);
            outputs = gateway.poll_output(now).unwrap();
            outputs.retain(|output| matches!(output, GatewayOutput::Send(..)));
        }
        self.gateway.tick(now);
        for output in self.gateway.poll_output(now).unwrap() {
            match output {
                GatewayOutput::Propose(command) => self.pending.commands.push(command),
                output => outputs.push(output),
            }
        }
        // The session of a removed replica has only the control priority class.
        outputs.retain(|output| {
            !matches!(*output, GatewayOutput::Send(peer, priority_class, _)
                if self.retired_peer == Some(peer) && priority_class != PriorityClass::Control)
        });
        outputs
    }

    fn execute_block(&mut self, block: Block) -> Execution {
        let execution = self.ledger.execute(&block, &mut self.history).unwrap();
        self.history.append_block(&self.ledger, &block, &execution);
        self.log.push(block);
        self.view = Arc::new(self.ledger.get_view());
        execution
    }
}
