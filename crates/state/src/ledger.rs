//! Block execution, the hash chain, and seals.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zledger_merkle::{Frontier, MemoryTree};
use zledger_types::encoding::Format;
use zledger_types::{
    Account, AccountChanges, AccountId, AdminContext, AdminRequest, Administration, Block,
    BlockHeader, Checkpoint, Command, Genesis, Hash, Head, Outcome, ProtocolVersion, Reason,
    RegionId, RegionView, Request, Transfer,
};

use crate::accounts::Accounts;
use crate::books::Books;
use crate::channel::Channel;
use crate::relations::Relations;
use crate::{BlockResults, CommandResult, FrozenAccounts, Outbox};

/// The accounts of this many requests fit in the first-level cache.
const PREFETCH_REQUEST_COUNT: usize = 128;

/// The state of one region.
pub struct Ledger {
    pub(crate) genesis: Arc<Genesis>,
    pub(crate) chain: Chain,
    pub(crate) books: Books,
    pub(crate) relations: Relations,
}

/// The tip of the hash chain.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Chain {
    pub headers: Frontier,
    pub last_hash: Hash,
    pub time_ms: u64,
    pub sealed_height: u64,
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
    /// Present if the block is sealed.
    pub seal: Option<Seal>,
}

/// The summary of a region after a sealed block.
#[derive(Debug)]
pub struct Seal {
    /// The head that each replica signs.
    pub head: Head,
    /// The accounts that changed since the previous seal.
    pub changes: AccountChanges,
}

impl Ledger {
    /// Returns the state of `region` before its first block.
    pub fn new(genesis: Arc<Genesis>, region: RegionId) -> Self {
        let chain = Chain {
            headers: Frontier::default(),
            last_hash: genesis.id(),
            time_ms: 0,
            sealed_height: 0,
            accounts_height: 0,
        };
        let books =
            Books { accounts: Accounts::from_pages(0, Vec::new()), totals: BTreeMap::new() };
        Self { chain, books, relations: Relations::new(&genesis, region), genesis }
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
        self.books.accounts.row_count()
    }

    /// Returns the account `id` of this region.
    pub fn get_account(&self, id: AccountId) -> Option<Account> {
        let accounts = &self.books.accounts;
        accounts.find(id).map(|index| accounts.get(index).to_account())
    }

    /// Returns a copy of the cross-region state.
    pub fn get_view(&self) -> RegionView {
        RegionView {
            height: self.height(),
            peers: self.relations.channels.iter().map(|channel| channel.view.clone()).collect(),
            channels: self.relations.channels.iter().map(Channel::get_view).collect(),
            foreign_heads: self.relations.foreign_heads.clone(),
            global: self.relations.global.clone(),
            readable_checkpoint: self.relations.readable_checkpoint,
            administration: self.relations.administration.clone(),
            membership: self.relations.membership.clone(),
        }
    }

    /// The settings that operators have changed.
    pub fn administration(&self) -> &Arc<Administration> {
        &self.relations.administration
    }

    /// Clears [`Administration::has_resumed_local_writes`].
    pub fn stop_local_writes(&mut self) {
        Arc::make_mut(&mut self.relations.administration).has_resumed_local_writes = false;
    }

    /// Returns, for each region, the index of the first hold parcel that is still needed.
    pub fn get_first_unresolved_parcels(&self) -> Vec<u64> {
        self.relations.channels.iter().map(Channel::resolving_index).collect()
    }

    /// Returns the accounts at this height, without copying them.
    pub fn freeze_accounts(&mut self) -> FrozenAccounts {
        self.books.accounts.freeze()
    }

    /// Executes the next block. After an error from `outbox`, the state must be discarded.
    pub fn execute(&mut self, block: &Block, outbox: &mut impl Outbox) -> io::Result<Execution> {
        let height = self.height() + 1;
        self.chain.time_ms = self.chain.time_ms.max(block.time_ms);
        self.books.accounts.begin_block(height);
        let (mut results, mut checkpoints) = (BlockResults::default(), Vec::new());
        results.outcomes.reserve_exact(block.requests.len());
        for requests in block.requests.chunks(PREFETCH_REQUEST_COUNT) {
            self.books.accounts.prefetch(requests.iter().flat_map(list_accounts).flatten());
            for request in requests {
                results.outcomes.push(self.execute_request(request, outbox)?);
            }
        }
        for command in &block.commands {
            results.commands.push(self.execute_command(command, outbox, &mut checkpoints)?);
        }
        let tree = results.build_tree(block);
        let header = BlockHeader {
            region: self.relations.region,
            height,
            previous: self.chain.last_hash,
            time_ms: self.chain.time_ms,
            is_sealed: block.is_sealed,
            events: tree.head(),
        };
        let header_hash = header.compute_hash();
        self.chain.last_hash = header_hash;
        self.chain.headers.push(header_hash);
        let seal = block.is_sealed.then(|| self.seal(outbox)).transpose()?;
        Ok(Execution { header, header_hash, results, tree, checkpoints, seal })
    }

    fn execute_request(
        &mut self,
        request: &Request,
        outbox: &mut impl Outbox,
    ) -> io::Result<Outcome> {
        let books = &mut self.books;
        let result = match request {
            Request::Transfer(transfer)
                if transfer.credit_account.region() != self.relations.region =>
            {
                return self.hold(transfer, outbox);
            }
            Request::Transfer(transfer) => {
                let version = self.relations.administration.protocol_version;
                books.settle(transfer, self.chain.get_unix_ms(), version)
            }
            Request::OpenAccount(id, _) if id.region() != self.relations.region => {
                Err(Reason::AccountNotFound)
            }
            Request::OpenAccount(id, currency) => books.open_account(*id, *currency),
            Request::ChangeAccount(change) => books.change_account(change),
            Request::Issue(change) => {
                books.issue(change.currency, &[(change.account, change.amount)])
            }
            Request::Redeem(change) => books.redeem(change),
            Request::IssueBulk(issuance) => books.issue(issuance.currency, &issuance.items),
            Request::Administer(request) => self.administer(request),
        };
        Ok(result.map_or_else(Outcome::Rejected, |()| Outcome::Settled))
    }

    fn administer(&mut self, request: &AdminRequest) -> Result<(), Reason> {
        let context = AdminContext {
            genesis: &self.genesis,
            region: self.relations.region,
            height: self.height() + 1,
            time_ms: self.chain.get_unix_ms(),
        };
        // Either step can reject the command, and only the second changes the state itself.
        let administration = self.relations.administration.apply(context, request)?;
        Arc::make_mut(&mut self.relations.membership)
            .execute_action(&request.action, context.height)?;
        self.relations.administration = Arc::new(administration);
        Ok(())
    }

    fn hold(&mut self, transfer: &Transfer, outbox: &mut impl Outbox) -> io::Result<Outcome> {
        let version = self.relations.administration.protocol_version;
        let Some(channel) = self.relations.get_channel(transfer.credit_account.region()) else {
            return Ok(Outcome::Rejected(Reason::AccountNotFound));
        };
        Ok(match self.books.hold(transfer) {
            Ok(()) => Outcome::Held {
                sequence: channel.send(transfer, self.chain.get_unix_ms(), version, outbox)?,
            },
            Err(reason) => Outcome::Rejected(reason),
        })
    }

    fn execute_command(
        &mut self,
        command: &Command,
        outbox: &mut impl Outbox,
        checkpoints: &mut Vec<Arc<Checkpoint>>,
    ) -> io::Result<CommandResult> {
        let (books, relations) = (&mut self.books, &mut self.relations);
        let result = match command {
            Command::DeliverHolds(peer, _) | Command::DeliverOutcomes(peer, _)
                if relations.is_channel_final(*peer) =>
            {
                None
            }
            Command::DeliverFinalOutcomes(certified, parcel, skipped_count) => {
                // A region that lost history may have given the numbers to other transfers before.
                let has_unique_numbers = !relations.has_alarm(relations.region);
                relations.get_final_channel(&certified.head).map(|(channel, count)| {
                    let count = has_unique_numbers.then_some(count);
                    channel.deliver_final_outcomes(
                        (certified, parcel, *skipped_count),
                        count,
                        books,
                        outbox,
                    )
                })
            }
            Command::DeliverHolds(peer, parcel) => (relations.get_channel(*peer)).map(|channel| {
                channel.deliver_holds(parcel, self.chain.get_unix_ms(), books, outbox)
            }),
            Command::DeliverOutcomes(peer, parcel) => (relations.get_channel(*peer))
                .map(|channel| channel.deliver_outcomes(parcel, books, outbox)),
            Command::Control(control) => (relations.apply(&self.genesis, control, checkpoints))
                .map(|()| Ok(CommandResult::Applied)),
        };
        result.unwrap_or(Ok(CommandResult::Ignored))
    }

    fn seal(&mut self, outbox: &mut impl Outbox) -> io::Result<Seal> {
        let version = self.relations.administration.protocol_version;
        for peer in self.genesis.region_ids() {
            let keeps_unsendable =
                version >= ProtocolVersion::V2 && !self.relations.is_channel_final(peer);
            self.relations.channels[peer.index()].seal(keeps_unsendable, outbox)?;
        }
        let (height, accounts) = (self.height(), self.books.accounts.seal());
        let previous_height = std::mem::replace(&mut self.chain.sealed_height, height);
        if !accounts.is_empty() {
            self.chain.accounts_height = height;
        }
        let head = Head {
            region: self.relations.region,
            blocks: self.chain.headers.head(),
            time_ms: self.chain.time_ms,
            accounts_height: self.chain.accounts_height,
            totals: self.books.totals.clone(),
            channels: self.relations.channels.iter().map(Channel::summarize).collect(),
            checkpoints: self.relations.checkpoint_tree.head(),
        };
        Ok(Seal { head, changes: AccountChanges { previous_height, height, accounts } })
    }
}

/// Returns the accounts of this region that a frequent type of request looks up.
fn list_accounts(request: &Request) -> [Option<AccountId>; 2] {
    match request {
        Request::Transfer(Transfer { debit_account: payer, credit_account: payee, .. }) => {
            [Some(*payer), Some(*payee).filter(|payee| payee.region() == payer.region())]
        }
        Request::OpenAccount(id, _) => [Some(*id), None],
        _ => [None, None],
    }
}
