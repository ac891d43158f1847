//! Compares the accounts that a replica loaded from its snapshot with those of its peers.
//!
//! A certified head has only the sums of the balances, so it confirms no single account. A replica
//! that starts from a snapshot therefore asks its peers for their digest of all accounts at a seal.
//! One peer whose own accounts are confirmed decides. After a restart of the whole region there is
//! none, and a majority of the voters must agree. The digest also covers the other state that a head
//! lacks, such as the operators' settings. The only voter of a region leaves the check to its scrub.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use serde::{Deserialize, Serialize};
use zledger_types::{Hash, ProtocolVersion};

use crate::context::Context;
use crate::{PeerMessage, Ports};

/// About a minute at the highest rate of seals.
const MAX_SAMPLE_COUNT: usize = 4096;
const QUERY_INTERVAL_US: u64 = 20_000;

/// A message about the accounts at a seal.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum AccountMessage {
    /// Asks for the last sample up to this height.
    Query(u64),
    /// The answer, and whether the sender's accounts are confirmed.
    Reply(Sample, bool),
}

/// The digest of all accounts after one sealed block.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sample {
    pub(crate) height: u64,
    pub(crate) header_hash: Hash,
    pub(crate) digest: u128,
}

#[derive(Default)]
pub(crate) struct AccountCheck {
    /// Ascending by height.
    samples: VecDeque<Sample>,
    /// Whether each peer that has replied has the same accounts.
    agreements: BTreeMap<u8, bool>,
    next_query_us: u64,
}

impl AccountCheck {
    pub fn record_sample(&mut self, sample: Sample, context: &Context) -> io::Result<()> {
        if self.samples.len() == MAX_SAMPLE_COUNT {
            self.samples.pop_front();
        }
        self.samples.push_back(sample);
        self.count_voters(sample.height, context)
    }

    /// Asks the peers while the accounts are unconfirmed. Returns the time of the next call.
    pub fn poll(&mut self, context: &Context, ports: &impl Ports) -> Option<u64> {
        let height = self.samples.back().filter(|_| !is_confirmed(context))?.height;
        let now_us = ports.now().monotonic_us;
        if now_us >= self.next_query_us {
            self.next_query_us = now_us + QUERY_INTERVAL_US;
            let membership = context.get_membership();
            for voter in
                membership.get_current().list_voters().filter(|&it| it != context.replica())
            {
                ports.send((voter, PeerMessage::Accounts(AccountMessage::Query(height))));
            }
        }
        Some(self.next_query_us)
    }

    /// Fails with `InvalidData` if the peers contradict this replica's accounts.
    pub fn handle_message(
        &mut self,
        from: u8,
        message: AccountMessage,
        context: &Context,
        ports: &impl Ports,
    ) -> io::Result<()> {
        match message {
            AccountMessage::Query(height) => {
                if let Some(sample) = self.find_sample(height) {
                    let reply = AccountMessage::Reply(sample, is_confirmed(context));
                    ports.send((from, PeerMessage::Accounts(reply)));
                }
                Ok(())
            }
            AccountMessage::Reply(other, is_peer_confirmed) => {
                // The certifier deals with a peer that has other blocks.
                let own = self.find_sample(other.height);
                let own = own.filter(|it| it.header_hash == other.header_hash);
                let Some(own) = own.filter(|_| !is_confirmed(context)) else { return Ok(()) };
                if is_peer_confirmed {
                    return conclude_check(own.digest == other.digest, own.height, context);
                }
                self.agreements.insert(from, own.digest == other.digest);
                self.count_voters(own.height, context)
            }
        }
    }

    fn find_sample(&self, max_height: u64) -> Option<Sample> {
        let count = self.samples.partition_point(|sample| sample.height <= max_height);
        Some(self.samples[count.checked_sub(1)?])
    }

    fn count_voters(&self, height: u64, context: &Context) -> io::Result<()> {
        // The voters and the version at an earlier height may have changed since.
        if is_confirmed(context) || height < context.recovered_height {
            return Ok(());
        }
        let view = context.history.get_view();
        let set = view.membership.get_current();
        let count_agreeing = |if_silent: bool| {
            let agrees = |voter: &u8| {
                *voter == context.replica() || *self.agreements.get(voter).unwrap_or(&if_silent)
            };
            set.list_voters().filter(agrees).count()
        };
        if set.list_voters().eq([context.replica()]) {
            *context.health.unconfirmed_sample.lock() = self.find_sample(height);
        }
        // Before this version, the peers may be of a release that has no digest.
        let is_supported = view.administration.protocol_version >= ProtocolVersion::V3;
        if !is_supported || count_agreeing(false) >= set.get_majority() {
            conclude_check(true, height, context)
        } else if count_agreeing(true) < set.get_majority() {
            conclude_check(false, height, context)
        } else {
            Ok(())
        }
    }
}

fn is_confirmed(context: &Context) -> bool {
    context.executor.get().are_accounts_confirmed
}

fn conclude_check(is_equal: bool, height: u64, context: &Context) -> io::Result<()> {
    if !is_equal {
        let message = format!(
            "the state from the snapshot differs from that of the peers at height {height}"
        );
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    context.executor.update(|status| status.are_accounts_confirmed = true);
    Ok(())
}
