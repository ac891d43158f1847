//! Replies to reads.
//!
//! The chain is the linearization. A reply must be the model's state at one height, between the
//! highest height that any replica had committed at the invocation and the highest at the reply.

use zledger_types::service::{RemoteAccount, Status, TransferRecord};
use zledger_types::{Account, AccountId, Outcome, RegionId, Request, RequestKey};

use super::chain::Record;
use super::channels::Hold;
use super::{Checker, Invocation, Verdict, fail, require};
use crate::coverage::Counter;

impl Checker {
    pub fn is_recorded(&self, key: RequestKey) -> bool {
        self.find_record(key).is_some()
    }

    pub(super) fn check_accounts(
        &self,
        at: Invocation,
        ids: &[AccountId],
        accounts: &[Option<Account>],
    ) -> Verdict {
        let balances = &self.chains[at.region.index()].balances;
        let is_state_at = |height| {
            ids.iter().map(|&id| balances.get_account(id, height)).eq(accounts.iter().copied())
        };
        require!(
            (at.height..=balances.height).any(is_state_at),
            Linearizability,
            "a read returned {accounts:?}, which is no state of heights {} to {}",
            at.height,
            balances.height
        );
        self.coverage.count(Counter::LocalRead);
        Ok(())
    }

    pub(super) fn check_transfer(
        &self,
        at: Invocation,
        key: RequestKey,
        actual: Option<&TransferRecord>,
    ) -> Verdict {
        let is_state_at = |height| {
            let expected = self.list_transfer_states(at.region, key, height);
            actual.map_or(expected.is_empty(), |actual| expected.contains(actual))
        };
        require!(
            (at.height..=self.get_height(at.region)).any(is_state_at),
            Linearizability,
            "a read of {key:?} from {at:?} returned {actual:?}; expected {:?} or a later state",
            self.list_transfer_states(at.region, key, at.height)
        );
        Ok(())
    }

    pub(super) fn check_remote_account(
        &mut self,
        at: Invocation,
        id: AccountId,
        min_checkpoint: u64,
        actual: &RemoteAccount,
    ) -> Verdict {
        let (number, minimum) = (actual.checkpoint, min_checkpoint.max(at.remote_checkpoint));
        require!(number >= minimum, RemoteRead, "checkpoint {number} follows {minimum}: {at:?}");
        let Some(checkpoint) = self.get_checkpoint(number) else {
            fail!(RemoteRead, "{actual:?} names a checkpoint that is not committed");
        };
        let height = checkpoint.cut.get_height(id.region());
        let expected = RemoteAccount {
            account: self
                .get_chain_at(&checkpoint.cut, id.region())
                .balances
                .get_account(id, height),
            checkpoint: number,
            as_of_ms: checkpoint.cut.get_head(id.region()).map_or(0, |head| head.time_ms),
        };
        require!(*actual == expected, RemoteRead, "{id:?} is {actual:?}; expected {expected:?}");
        let highest = &mut self.remote_checkpoints[at.region.index()];
        *highest = number.max(*highest);
        self.coverage.count(Counter::RemoteRead);
        Ok(())
    }

    /// Returns the request `key` and its region. The workload uses each key in one region.
    pub(super) fn find_record(&self, key: RequestKey) -> Option<(RegionId, &Record)> {
        let mut chains = self.genesis.region_ids().zip(&self.chains);
        chains.find_map(|(region, chain)| Some((region, chain.records.get(&key)?)))
    }

    /// Returns the status of `record` in its own region at `height`.
    pub(super) fn get_status(&self, record: &Record, height: u64) -> Status {
        match (record.outcome, self.get_hold(record)) {
            (Outcome::Rejected(reason), _) => Status::Rejected(reason),
            (_, None) => Status::Settled,
            (_, Some(&Hold { cancellation: Some((at, reason)), .. })) if at.height <= height => {
                Status::Refunded(reason)
            }
            (_, Some(hold)) if hold.resolution.is_none_or(|at| at.height > height) => Status::Held,
            (_, Some(hold)) => {
                let refusal = hold.final_outcome.map_or(hold.refusal, |outcome| outcome.refusal);
                refusal.map_or(Status::Settled, Status::Refunded)
            }
        }
    }

    /// Returns what `region` may answer at `height`. A destination learns of a refund at any time
    /// after it, so a refused transfer has two states there.
    fn list_transfer_states(
        &self,
        region: RegionId,
        key: RequestKey,
        height: u64,
    ) -> Vec<TransferRecord> {
        let Some((source, record)) = self.find_record(key) else { return Vec::new() };
        let Request::Transfer(transfer) = &record.request else { return Vec::new() };
        let (position, statuses) = match self.get_hold(record) {
            _ if region == source => (Some(record.position), vec![self.get_status(record, height)]),
            Some(hold) if region == transfer.credit_account.region() => match hold.refusal {
                None => (hold.decision, vec![Status::Settled]),
                // The source's rolled-back chain has stated its refunds, and the rebuild repeats them.
                Some(reason) if self.chains[region.index()].final_regions.contains(&source) => {
                    (hold.decision, vec![Status::Held, Status::Refunded(reason)])
                }
                Some(_) => (hold.decision, vec![Status::Held, self.get_status(record, u64::MAX)]),
            },
            _ => (None, Vec::new()),
        };
        let position = position.filter(|position| position.height <= height);
        let create_record = |status| {
            let position = position?;
            let time_ms = self.chains[region.index()].headers[position.height as usize - 1].time_ms;
            Some(TransferRecord { transfer: transfer.clone(), status, position, time_ms })
        };
        statuses.into_iter().filter_map(create_record).collect()
    }
}
