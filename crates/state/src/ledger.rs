//! Block execution, the hash chain, and signing points.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zledger_merkle::{Frontier, MemoryTree};
use zledger_types::encoding::Format;
use zledger_types::view::RegionView;
use zledger_types::{
    Account, AccountChanges, AccountId, AdminRequest, Administration, Block, BlockHeader,
    Checkpoint, Command, Concealment, Genesis, Hash, Head, HoldBatch, LedgerTime, NumberedHold,
    Outcome, ProtocolVersion, Reason, RegionId, Request, Transfer,
};

use crate::accounts::Accounts;
use crate::balances::Balances;
use crate::channel::Channel;
use crate::cross_region::CrossRegionState;
use crate::rules::{
    AdminContext, apply_command, authorize_supply_change, check_attributed_sender,
    execute_member_action, refine_rejection,
};
use crate::{BlockResults, CommandResult, FrozenAccounts, Outbox};

/// The accounts of this many requests fit in the first-level cache.
const PREFETCH_REQUEST_COUNT: usize = 128;

/// The state of one region.
#[derive(Clone)]
pub struct Ledger {
    pub(crate) genesis: Arc<Genesis>,
    pub(crate) chain: Chain,
    pub(crate) balances: Balances,
    pub(crate) cross_region: CrossRegionState,
}

/// The tip of the hash chain.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Chain {
    pub headers: Frontier,
    pub last_hash: Hash,
    pub time_ms: u64,
    pub signing_point_height: u64,
    /// See [`Head::accounts_height`].
    pub accounts_height: u64,
}

impl Chain {
    /// Returns the time that the rules see, which has no epoch.
    pub fn get_unix_ms(&self) -> u64 {
        zledger_types::get_unix_ms(self.time_ms)
    }
}

/// Everything that executing one block produced.
#[derive(Debug)]
pub struct Execution {
    /// The block's header.
    pub header: BlockHeader,
    /// The hash of `header`.
    pub header_hash: Hash,
    /// The results of its requests and commands.
    pub results: BlockResults,
    /// The tree of its events.
    pub tree: MemoryTree,
    /// The checkpoints that it committed.
    pub checkpoints: Vec<Arc<Checkpoint>>,
    /// Present if the block is a signing point.
    pub signing_point: Option<SigningPoint>,
}

/// The summary of a region after a signing point.
#[derive(Debug)]
pub struct SigningPoint {
    /// The head that each replica signs.
    pub head: Head,
    /// The accounts that changed since the previous signing point.
    pub changes: AccountChanges,
}

impl Ledger {
    /// Returns the state of `region` before its first block.
    pub fn new(genesis: Arc<Genesis>, region: RegionId) -> Self {
        let chain = Chain {
            headers: Frontier::default(),
            last_hash: genesis.id(),
            time_ms: 0,
            signing_point_height: 0,
            accounts_height: 0,
        };
        let balances = Balances {
            accounts: Accounts::from_pages(0, Vec::new()),
            totals: BTreeMap::new(),
            suspended_banks: BTreeSet::new(),
            ignores_restrictions: false,
        };
        Self { chain, balances, cross_region: CrossRegionState::new(&genesis, region), genesis }
    }

    /// The height of the last executed block.
    pub fn height(&self) -> u64 {
        self.chain.headers.size()
    }

    /// The [`BlockHeader::time_ms`] of the last executed block.
    pub fn time_ms(&self) -> u64 {
        self.chain.time_ms
    }

    /// The number of accounts, closed ones included.
    pub fn account_count(&self) -> usize {
        self.balances.accounts.row_count()
    }

    /// Returns the account `id` of this region.
    pub fn get_account(&self, id: AccountId) -> Option<Account> {
        let accounts = &self.balances.accounts;
        accounts.find(id).map(|index| accounts.get(index).to_account())
    }

    /// Returns a copy of the cross-region state.
    pub fn get_view(&self) -> RegionView {
        let (can_cancel, time_ms) = (self.cross_region.can_cancel(), self.chain.time_ms);
        RegionView {
            height: self.height(),
            peers: self.cross_region.channels.iter().map(|channel| channel.view.clone()).collect(),
            channels: self
                .cross_region
                .channels
                .iter()
                .map(|channel| channel.get_view(can_cancel, time_ms))
                .collect(),
            foreign_heads: self.cross_region.foreign_heads.clone(),
            global: self.cross_region.global.clone(),
            readable_checkpoint: self.cross_region.readable_checkpoint,
            administration: self.cross_region.administration.clone(),
            membership: self.cross_region.membership.clone(),
        }
    }

    /// The settings that operators have changed.
    pub fn administration(&self) -> &Arc<Administration> {
        &self.cross_region.administration
    }

    /// Clears [`Administration::has_resumed_local_writes`] where a log of versions 1 to 3 implies a
    /// [`Control::StopLocalWrites`](zledger_types::Control::StopLocalWrites). From version 4 on it
    /// does nothing, so that only [`Self::execute`] changes the state.
    pub fn stop_local_writes(&mut self) {
        let administration = &mut self.cross_region.administration;
        if administration.protocol_version < ProtocolVersion::V4 {
            Arc::make_mut(administration).has_resumed_local_writes = false;
        }
    }

    /// Returns, for each region, the index of the first hold batch that is still needed.
    pub fn get_first_unresolved_channel_batches(&self) -> Vec<u64> {
        self.cross_region.channels.iter().map(Channel::resolving_index).collect()
    }

    /// Returns the hold batch for `peer` that is not closed yet, and so not in the outbox.
    pub fn get_open_hold_batch(&self, peer: RegionId) -> &HoldBatch {
        self.cross_region.channels[peer.index()].get_open_hold_batch()
    }

    /// Iterates over the hashes of the closed hold batches for `peer` that have no leaf yet.
    pub fn list_unsent_hashes(&self, peer: RegionId) -> impl Iterator<Item = Hash> {
        self.cross_region.channels[peer.index()].unsent.channel_batches.iter().map(|it| it.1)
    }

    /// Returns the accounts at this height, without copying them.
    pub fn freeze_accounts(&mut self) -> FrozenAccounts {
        self.balances.accounts.freeze()
    }

    /// Executes the next block. After an error from `outbox`, the state must be discarded.
    pub fn execute(&mut self, block: &Block, outbox: &mut impl Outbox) -> io::Result<Execution> {
        let height = self.height() + 1;
        self.advance_time(block.time_ms);
        self.balances.accounts.begin_block(height);
        let (mut results, mut checkpoints) = (BlockResults::default(), Vec::new());
        results.outcomes.reserve_exact(block.requests.len());
        self.balances.ignores_restrictions = self.is_rebuilding();
        for requests in block.requests.chunks(PREFETCH_REQUEST_COUNT) {
            self.balances.accounts.prefetch(requests.iter().flat_map(list_accounts).flatten());
            for request in requests {
                results.outcomes.push(self.execute_request(request, outbox)?);
            }
        }
        self.balances.ignores_restrictions = false;
        for command in &block.commands {
            results.commands.push(self.execute_command(command, outbox, &mut checkpoints)?);
        }
        let tree = results.build_tree(block);
        let header = BlockHeader {
            region: self.cross_region.region,
            height,
            previous: self.chain.last_hash,
            time_ms: self.chain.time_ms,
            is_signing_point: block.is_signing_point,
            events: tree.head(),
        };
        let header_hash = header.compute_hash();
        self.chain.last_hash = header_hash;
        self.chain.headers.push(header_hash);
        let signing_point =
            block.is_signing_point.then(|| self.add_signing_point(outbox)).transpose()?;
        Ok(Execution { header, header_hash, results, tree, checkpoints, signing_point })
    }

    fn advance_time(&mut self, time_ms: u64) {
        let (previous, time) =
            (LedgerTime::unpack(self.chain.time_ms), LedgerTime::unpack(time_ms));
        let administration = &mut self.cross_region.administration;
        if time.epoch > previous.epoch && administration.protocol_version >= ProtocolVersion::V5 {
            Arc::make_mut(administration).approvals.rewind_to(time.unix_ms);
        }
        self.chain.time_ms = self.chain.time_ms.max(time_ms);
    }

    fn execute_request(
        &mut self,
        request: &Request,
        outbox: &mut impl Outbox,
    ) -> io::Result<Outcome> {
        let balances = &mut self.balances;
        let result = match request {
            Request::Transfer(transfer)
                if transfer.credit_account.region() != self.cross_region.region =>
            {
                return self.hold_transfer(transfer, outbox);
            }
            Request::Transfer(transfer) => {
                let version = self.cross_region.administration.protocol_version;
                let result = balances.settle(transfer, self.chain.get_unix_ms(), version);
                result.map_err(|reason| refine_rejection(transfer, reason))
            }
            Request::OpenAccount(id, _) if id.region() != self.cross_region.region => {
                Err(Reason::AccountNotFound)
            }
            Request::OpenAccount(id, currency) => balances.open_account(*id, *currency),
            Request::ChangeAccount(_)
            | Request::Issue(_)
            | Request::Redeem(_)
            | Request::IssueBulk(_)
            | Request::Attributed(_) => self.execute_attributable_request(request),
            Request::Administer(request) => self.execute_admin_request(request),
            Request::Cancel(hold) => self.cancel(hold, Reason::Cancelled).ok_or(Reason::TooLate),
        };
        Ok(result.map_or_else(Outcome::Rejected, |()| Outcome::Settled))
    }

    fn execute_attributable_request(&mut self, request: &Request) -> Result<(), Reason> {
        let (administration, unix_ms) = (self.administration(), self.chain.get_unix_ms());
        check_attributed_sender(administration, request)?;
        // A rebuild's issuances and redemptions are the replica's own.
        let authorization = match self.is_rebuilding() {
            true => None,
            false => authorize_supply_change(administration, request, unix_ms)?,
        };
        let balances = &mut self.balances;
        match request.get_operation() {
            Request::ChangeAccount(change) => balances.change_account(change),
            Request::Issue(change) => {
                balances.issue(change.currency, &[(change.account, change.amount)])
            }
            Request::Redeem(change) => balances.redeem(change),
            Request::IssueBulk(issuance) => balances.issue(issuance.currency, &issuance.items),
            other => unreachable!("{other:?} is not attributable"),
        }?;
        if let Some(authorization) = authorization {
            let administration = Arc::make_mut(&mut self.cross_region.administration);
            authorization.consume(&mut administration.approvals);
        }
        Ok(())
    }

    fn execute_admin_request(&mut self, request: &AdminRequest) -> Result<(), Reason> {
        let context = AdminContext {
            genesis: &self.genesis,
            region: self.cross_region.region,
            height: self.height() + 1,
            time_ms: self.chain.get_unix_ms(),
        };
        // Any step can reject the command. At most one, after the first, changes the state itself.
        let mut administration =
            apply_command(&self.cross_region.administration, context, request)?;
        self.cross_region.apply_channel_action(&mut administration, request, context.height)?;
        let membership = Arc::make_mut(&mut self.cross_region.membership);
        execute_member_action(membership, &request.action, context.height)?;
        self.balances.suspended_banks.clone_from(&administration.suspended_banks);
        if self.cross_region.administration.protocol_version < ProtocolVersion::V4
            && administration.protocol_version >= ProtocolVersion::V4
        {
            self.cross_region.channels.iter_mut().for_each(Channel::activate_cancellation);
        }
        self.cross_region.administration = Arc::new(administration);
        Ok(())
    }

    fn hold_transfer(
        &mut self,
        transfer: &Transfer,
        outbox: &mut impl Outbox,
    ) -> io::Result<Outcome> {
        let version = self.cross_region.administration.protocol_version;
        let Some(channel) = self.cross_region.get_channel(transfer.credit_account.region()) else {
            return Ok(Outcome::Rejected(Reason::AccountNotFound));
        };
        Ok(match self.balances.hold_transfer(transfer) {
            Ok(()) => Outcome::Held {
                sequence: channel.send(transfer, self.chain.get_unix_ms(), version, outbox)?,
            },
            Err(reason) => Outcome::Rejected(reason),
        })
    }

    fn cancel(&mut self, hold: &NumberedHold, reason: Reason) -> Option<()> {
        self.cross_region.can_cancel().then_some(())?;
        let channel = self.cross_region.get_channel(hold.transfer.credit_account.region())?;
        channel.cancel(hold, reason, &mut self.balances)
    }

    fn expire(&mut self, holds: &[NumberedHold]) -> CommandResult {
        let unix_ms = self.chain.get_unix_ms();
        let expire = |hold: &NumberedHold| {
            (hold.transfer.is_overdue(unix_ms) || self.is_rebuilding())
                && self.cancel(hold, Reason::DeadlineExpired).is_some()
        };
        CommandResult::Expired(holds.iter().map(expire).collect())
    }

    fn execute_command(
        &mut self,
        command: &Command,
        outbox: &mut impl Outbox,
        checkpoints: &mut Vec<Arc<Checkpoint>>,
    ) -> io::Result<CommandResult> {
        let (balances, cross_region) = (&mut self.balances, &mut self.cross_region);
        let result = match command {
            Command::DeliverPackedHolds(..) | Command::DeliverPlannedOutcomes(..)
                if cross_region.administration.protocol_version < ProtocolVersion::V4 =>
            {
                None
            }
            Command::DeliverHolds(peer, holds) => self.deliver_holds(*peer, holds, outbox),
            Command::DeliverPackedHolds(peer, packed) => {
                self.deliver_holds(*peer, packed.get_holds(), outbox)
            }
            Command::DeliverOutcomes(peer, _) | Command::DeliverPlannedOutcomes(peer, ..)
                if cross_region.is_channel_final(*peer) =>
            {
                None
            }
            Command::DeliverFinalOutcomes(certified, channel_batch, skipped_count) => {
                // A region that lost history may have given the numbers to other transfers before.
                let has_unique_numbers = !cross_region.has_alarm(cross_region.region);
                cross_region.get_final_channel(&certified.head).map(|(channel, count)| {
                    let count = has_unique_numbers.then_some(count);
                    channel.deliver_final_outcomes(
                        (certified, channel_batch, *skipped_count),
                        count,
                        balances,
                        outbox,
                    )
                })
            }
            Command::Control(zledger_types::Control::Rebuild(step)) => {
                Some(self.execute_rebuild_step(step, outbox))
            }
            Command::Control(zledger_types::Control::AdoptReadmission(adoption)) => {
                self.adopt_readmission(adoption).map(|()| Ok(CommandResult::Applied))
            }
            Command::DeliverOutcomes(peer, outcomes) => (cross_region.get_channel(*peer))
                .map(|channel| channel.deliver_outcomes(outcomes, None, balances, outbox)),
            Command::DeliverPlannedOutcomes(peer, outcomes, plan) => (cross_region
                .get_channel(*peer))
            .map(|channel| channel.deliver_outcomes(outcomes, Some(plan), balances, outbox)),
            Command::Control(control) => (cross_region.apply(&self.genesis, control, checkpoints))
                .map(|()| Ok(CommandResult::Applied)),
            Command::ExpireHolds(holds) => Some(Ok(self.expire(holds))),
            Command::DeliverLateOutcomes(peer, index, channel_batch) => {
                Some(self.deliver_late_outcomes(*peer, (*index, channel_batch), outbox))
            }
            &Command::ApplyVerdict(peer, end_sequence) => {
                Some(self.apply_verdict(peer, end_sequence, outbox))
            }
        };
        result.unwrap_or(Ok(CommandResult::Ignored))
    }

    /// Returns `None` if `source` is no peer, or its channel has stopped.
    fn deliver_holds(
        &mut self,
        source: RegionId,
        holds: &HoldBatch,
        outbox: &mut impl Outbox,
    ) -> Option<io::Result<CommandResult>> {
        if self.cross_region.is_channel_final(source) {
            return None;
        }
        if self.cross_region.administration.readmissions.dictated_outcomes.is_some() {
            return Some(self.deliver_dictated_holds(source, holds, outbox));
        }
        let refused_counts = &self.cross_region.administration.readmissions.refused_counts;
        let limits = (self.chain.get_unix_ms(), *refused_counts.get(&source).unwrap_or(&0));
        let channel = self.cross_region.get_channel(source)?;
        Some(channel.deliver_holds(holds, limits, &mut self.balances, outbox))
    }

    fn add_signing_point(&mut self, outbox: &mut impl Outbox) -> io::Result<SigningPoint> {
        let version = self.cross_region.administration.protocol_version;
        for peer in self.genesis.region_ids() {
            let keeps_unsendable =
                version >= ProtocolVersion::V2 && !self.cross_region.is_channel_final(peer);
            self.cross_region.channels[peer.index()].add_signing_point(
                version,
                keeps_unsendable,
                outbox,
            )?;
        }
        let (height, accounts) = (self.height(), self.balances.accounts.add_signing_point());
        let previous_height = std::mem::replace(&mut self.chain.signing_point_height, height);
        if !accounts.is_empty() {
            self.chain.accounts_height = height;
        }
        let head = self.create_head();
        if let Err(violation) = self.check_invariants(&head) {
            panic!("after block {height}, {violation}");
        }
        Ok(SigningPoint { head, changes: AccountChanges { previous_height, height, accounts } })
    }

    pub(crate) fn create_head(&self) -> Head {
        Head {
            region: self.cross_region.region,
            blocks: self.chain.headers.head(),
            time_ms: self.chain.time_ms,
            accounts_height: self.chain.accounts_height,
            totals: self.balances.totals.clone(),
            channels: self.cross_region.channels.iter().map(Channel::summarize).collect(),
            checkpoints: self.cross_region.checkpoint_tree.head(),
            readmissions: self.cross_region.administration.readmissions.summarize(),
            concealment: (self.cross_region.administration.head_secret)
                .map(|secret| Concealment::derive_salt(secret, self.height())),
        }
    }

    /// Checks the cursors and the totals, so that no replica signs or loads a `head` that other
    /// regions would raise an alarm about. Execution preserves these relations for any block whose
    /// cancellations have the transfers of their holds.
    pub(crate) fn check_invariants(&self, head: &Head) -> Result<(), String> {
        for (peer, channel) in self.cross_region.channels.iter().enumerate() {
            if let Some(relation) = channel.find_violated_invariant() {
                return Err(format!("the channel with region {peer} violates: {relation}"));
            }
        }
        let is_valid = head.is_valid(self.genesis.regions().len());
        is_valid
            .then_some(())
            .ok_or_else(|| format!("the totals differ from the flows in {head:?}"))
    }
}

/// Returns the accounts of this region that a frequent type of request looks up.
fn list_accounts(request: &Request) -> [Option<AccountId>; 2] {
    match request {
        Request::Transfer(Transfer { debit_account: payer, credit_account: payee, .. }) => {
            [Some(*payer), Some(*payee).filter(|payee| payee.region() == payer.region())]
        }
        Request::OpenAccount(id, _) => [Some(*id), None],
        Request::Cancel(hold) => [Some(hold.transfer.debit_account), None],
        _ => [None, None],
    }
}
