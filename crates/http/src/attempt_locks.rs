//! Keeps a bank's ISO 20022 messages from failing each other's preconditions without end.
//!
//! Before protocol version 3 a record has no key of its `MsgId`. So all messages that have one
//! `EndToEndId` without UETR and `TxId` conflict, and only one of them succeeds in each round.

use std::{collections::BTreeMap, sync::Arc};

use futures_util::future::Either;
use parking_lot::Mutex;
use tokio::sync::{OwnedRwLockReadGuard, OwnedRwLockWriteGuard, RwLock};
use zledger_types::BankId;

type AttemptGuard = Either<OwnedRwLockReadGuard<()>, OwnedRwLockWriteGuard<()>>;

#[derive(Default)]
pub(crate) struct AttemptLocks(Mutex<BTreeMap<BankId, Arc<RwLock<()>>>>);

impl AttemptLocks {
    /// First attempts of `bank` run together, and each retry runs alone, in the order of arrival.
    pub async fn start_attempt(&self, bank: BankId, is_retry: bool) -> AttemptGuard {
        let lock = self.0.lock().entry(bank).or_default().clone();
        match is_retry {
            false => Either::Left(lock.read_owned().await),
            true => Either::Right(lock.write_owned().await),
        }
    }
}
