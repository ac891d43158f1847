//! The checker: a reference model of every region, and the comparisons with it.
//!
//! The first replica to commit an entry defines the region's chain at that height. The model
//! executes that chain with its own accounting code, and sees all regions at once. Whatever any
//! replica executes, signs or answers afterwards must agree with the model.

mod approvals;
mod balances;
mod cancellations;
mod chain;
mod channels;
mod checkpoints;
mod closure;
mod local_writes;
mod members;
mod readmission;
mod reads;
mod restore;
mod writes;
mod wrong_logs;

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use zledger_types::{Checkpoint, Genesis, Hash, Membership, RegionId, Request, RequestKey};

use self::chain::Chain;
use self::channels::Channel;
use self::closure::RolledBackChain;
pub(crate) use self::local_writes::LocalWrites;
pub(crate) use self::readmission::RegionBackup;
use self::readmission::{LostHistory, Rebuild};
pub(crate) use self::wrong_logs::AppliedTraffic;
use crate::client::{Operation, Reply};
use crate::coverage::Coverage;

/// A property that the simulator checks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Property {
    /// P1: a committed entry keeps its position forever, on every replica.
    Durability,
    /// P1: a key is in the chain at most once, and the reply to a write matches the chain.
    Acknowledgement,
    /// P2: a hold is credited or refunded, exactly once.
    ExactlyOnce,
    /// P3: each replica's balances, totals and events equal those of the model.
    Accounting,
    /// P3: a checkpoint is a consistent cut that conserves money.
    Conservation,
    /// P4: a local read is linearizable.
    Linearizability,
    /// P4: a remote read is exact as of its checkpoint, whose number never decreases.
    RemoteRead,
    /// P5: all regions have one checkpoint chain, and receipts and proofs verify.
    Verifiability,
    /// No recorded time passes a majority's clocks by more than 1 s.
    Time,
    /// Once the faults stop, every hold resolves and every replica serves.
    Liveness,
    /// No replica panics, fails without an injected error, or distrusts an honest peer.
    Stability,
    /// A run has a bounded number of events, and each link a bounded message rate.
    Termination,
}

/// The first observation that contradicts a [`Property`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// The violated property.
    pub property: Property,
    /// The observed and the expected values.
    pub message: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}: {}", self.property, self.message)
    }
}

pub(crate) type Verdict = Result<(), Violation>;

/// Returns a [`Violation`] of the named [`Property`] from the enclosing function.
macro_rules! fail {
    ($property:ident, $($message:tt)+) => {
        return Err($crate::Violation {
            property: $crate::Property::$property,
            message: format!($($message)+),
        })
    };
}

/// Applies [`fail`] unless the condition holds.
macro_rules! require {
    ($condition:expr, $($violation:tt)+) => {
        if !$condition {
            $crate::check::fail!($($violation)+);
        }
    };
}

pub(crate) use {fail, require};

/// What was already true when an operation started, and so must show in its reply.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Invocation {
    region: RegionId,
    /// The highest height that any replica of the region had committed.
    height: u64,
    /// The region's latest checkpoint at that height.
    checkpoint: u64,
    /// The highest checkpoint that a remote read in the region had returned.
    remote_checkpoint: u64,
}

pub(crate) struct Checker {
    genesis: Arc<Genesis>,
    chains: Vec<Chain>,
    /// By region.
    memberships: Vec<Membership>,
    /// Indexed by source, then by destination.
    channels: Vec<Vec<Channel>>,
    /// Each checkpoint with the root of the global tree that ends at it.
    checkpoints: Vec<(Checkpoint, Hash)>,
    /// The root of each checkpoint that only lost regions had, by number.
    lost_roots: BTreeMap<u64, Hash>,
    /// The submitted requests that were not answered with "nothing was changed".
    attempts: BTreeMap<RequestKey, Vec<Request>>,
    /// By region, see [`Invocation::remote_checkpoint`].
    remote_checkpoints: Vec<u64>,
    lost_histories: Vec<LostHistory>,
    /// Present while the model executes rebuild blocks.
    rebuild: Option<Rebuild>,
    rolled_back: Option<RolledBackChain>,
    /// Each region and epoch in which it was rolled back.
    rolled_back_epochs: Vec<(RegionId, u32)>,
    /// The regions that an operator has declared lost at some time.
    declared_regions: Vec<RegionId>,
    coverage: Coverage,
}

impl Checker {
    pub fn new(genesis: Arc<Genesis>, coverage: Coverage) -> Self {
        let region_count = genesis.regions().len();
        Self {
            chains: genesis.region_ids().map(|_| Chain::default()).collect(),
            channels: vec![vec![Channel::default(); region_count]; region_count],
            memberships: genesis
                .region_ids()
                .map(|region| Membership::new(&genesis, region))
                .collect(),
            checkpoints: Vec::new(),
            lost_roots: BTreeMap::new(),
            attempts: BTreeMap::new(),
            remote_checkpoints: vec![0; region_count],
            lost_histories: Vec::new(),
            rebuild: None,
            rolled_back: None,
            rolled_back_epochs: Vec::new(),
            declared_regions: Vec::new(),
            genesis,
            coverage,
        }
    }

    /// Returns the highest height that any replica of `region` has committed.
    pub fn get_height(&self, region: RegionId) -> u64 {
        self.chains[region.index()].balances.height
    }

    /// Lists the `time_ms` of each region's last block, and of the last checkpoint.
    pub fn list_latest_times(&self) -> impl Iterator<Item = u64> {
        let headers = self.chains.iter().filter_map(|chain| chain.headers.last());
        let checkpoint = self.checkpoints.last().map(|(checkpoint, _)| checkpoint.time_ms);
        headers.map(|header| header.time_ms).chain(checkpoint)
    }

    /// Returns the highest Unix time of any block of `region`.
    pub fn find_highest_unix_ms(&self, region: RegionId) -> u64 {
        let headers = self.chains[region.index()].headers.iter();
        headers.map(|header| zledger_types::get_unix_ms(header.time_ms)).max().unwrap_or(0)
    }

    /// Records that a client sends `operation` to a replica of `region`.
    pub fn record_invocation(&mut self, region: RegionId, operation: &Operation) -> Invocation {
        if let Operation::Submit(requests, _) = operation {
            self.record_attempts(requests);
        }
        Invocation {
            region,
            height: self.get_height(region),
            checkpoint: self.chains[region.index()].checkpoint_tree.size(),
            remote_checkpoint: self.remote_checkpoints[region.index()],
        }
    }

    /// Checks the reply to `operation`.
    pub fn check_reply(&mut self, at: Invocation, operation: &Operation, reply: &Reply) -> Verdict {
        match (operation, reply) {
            _ if self.is_rolled_back(at.region) => Ok(()),
            (Operation::Submit(requests, _), Reply::Acknowledgement(acknowledgement)) => {
                self.check_acknowledgement(at, requests, acknowledgement)
            }
            (Operation::Submit(requests, _), Reply::Error(error)) => {
                self.check_write_error(at, requests, error)
            }
            (Operation::Cancel(keys, _), Reply::Acknowledgement(acknowledgement)) => {
                self.check_cancellations(at, keys, acknowledgement)
            }
            (Operation::ReadAccounts(ids), Reply::Accounts(accounts)) => {
                self.check_accounts(at, ids, accounts)
            }
            (Operation::ReadTransfer(key), Reply::Transfer(record)) => {
                self.check_transfer(at, *key, record.as_ref())
            }
            (&Operation::ReadRemote(id, min_checkpoint), Reply::Remote(remote)) => {
                self.check_remote_account(at, id, min_checkpoint, remote)
            }
            (Operation::ReadCheckpoint, Reply::Checkpoint(published)) => {
                self.check_published_checkpoint(at, &published.checkpoint, published.root)
            }
            (Operation::Prove(key), Reply::Proof(published)) => {
                self.check_proof(at, *key, published)
            }
            (Operation::Prove(key), Reply::Error(error)) => self.check_proof_error(at, *key, error),
            (_, Reply::Error(_) | Reply::Evidence(_)) => Ok(()),
            _ => unreachable!("{reply:?} is no reply to {operation:?}"),
        }
    }
}
