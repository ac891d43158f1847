//! Checks that all replicas of one region are on one chain with its signed commitments.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use futures_util::future::join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};
use zledger_types::{CertifiedHead, SignedTreeHead};

use crate::checkpoints::find_head_fault;
use crate::remote::Remote;
use crate::{Failure, Finding, SignedCommitment};

/// What a region showed in one round.
pub(super) struct Observation<'a> {
    /// The replica that signed `statement`.
    pub remote: &'a Remote,
    /// It contains the signed commitments, and all that the other replicas showed.
    pub statement: SignedTreeHead,
    pub head: Option<Arc<CertifiedHead>>,
    /// The epoch of a head that `remote` showed before it signed `statement`, which names none.
    pub epoch: Option<u32>,
    /// The replicas that signed a statement. Several URLs can lead to one.
    pub signer_indexes: BTreeSet<u8>,
    /// Present if the region served a member set of another one that conflicts with a known set.
    pub member_set_fork: Option<Finding>,
}

impl Observation<'_> {
    /// Returns the signed commitments to keep once `statement` is known to contain all earlier
    /// ones.
    pub fn list_pins(&self, statement: SignedTreeHead) -> Vec<SignedCommitment> {
        let head = self.head.clone().map(SignedCommitment::Head);
        head.into_iter().chain([SignedCommitment::Statement(statement)]).collect()
    }

    /// See [`Remote::check_current_key`].
    pub fn check_current_keys(&self) -> Result<(), Failure> {
        self.list_pins(self.statement).iter().try_for_each(|it| self.remote.check_current_key(it))
    }
}

/// Fails with [`Failure::Incomplete`] if no replica can reach a majority of the region.
pub(super) async fn observe_region<'a>(
    replicas: &'a [Remote],
    commitments: &[SignedCommitment],
    can_read_heads: bool,
) -> Result<Observation<'a>, Failure> {
    let observe = |replica| observe_replica(replica, commitments, can_read_heads);
    let (mut observations, mut last_failure) = (Vec::new(), None);
    for result in join_all(replicas.iter().map(observe)).await {
        match result {
            Ok(observation) => observations.push(observation),
            Err(failure @ Failure::Finding(_)) => return Err(failure),
            Err(failure) => last_failure = Some(failure),
        }
    }
    observations.sort_by_key(|observation| Reverse(observation.statement.statement.blocks.size));
    let heads: Vec<_> =
        observations.iter().filter_map(|observation| observation.head.clone()).collect();
    let statements =
        observations.iter().map(|observation| SignedCommitment::Statement(observation.statement));
    let shown: Vec<_> =
        statements.chain(heads.iter().cloned().map(SignedCommitment::Head)).collect();
    let signers: Vec<_> = observations.iter().map(|it| it.remote).collect();
    let signer_indexes = observations.iter().map(|it| it.statement.signature.replica).collect();
    for observation in observations {
        match observation.remote.attest(&shown).await {
            Ok(statement) => {
                // Retires old keys, and covers the heads in the checkpoints of `statement`.
                let member_set_fork = update_member_sets(&signers).await?;
                let head = heads.into_iter().max_by_key(|certified| certified.head.height());
                return Ok(Observation {
                    statement,
                    head,
                    signer_indexes,
                    member_set_fork,
                    ..observation
                });
            }
            Err(failure @ Failure::Finding(_)) => return Err(failure),
            Err(failure) => last_failure = Some(failure),
        }
    }
    Err(last_failure.expect("a region has at least one replica"))
}

/// Takes the first answer of `replicas`, which is not empty. Any of them may have stopped or been
/// removed since it signed, and the read is linearizable on each.
async fn update_member_sets(replicas: &[&Remote]) -> Result<Option<Finding>, Failure> {
    let mut updates: FuturesUnordered<_> =
        replicas.iter().map(|replica| replica.merge_member_sets()).collect();
    loop {
        match updates.next().await.expect("the last update returns") {
            Err(Failure::Incomplete(_)) if !updates.is_empty() => {}
            result => return result,
        }
    }
}

async fn observe_replica<'a>(
    remote: &'a Remote,
    commitments: &[SignedCommitment],
    can_read_heads: bool,
) -> Result<Observation<'a>, Failure> {
    let statement = remote.attest(commitments).await?;
    let head = match remote.read_permitted_head(can_read_heads).await {
        Ok(certified) => Some(certified),
        Err(Failure::Incomplete(_)) => None,
        Err(failure) => return Err(failure),
    };
    let epoch = head.as_ref().map(|certified| certified.head.get_epoch());
    let head = head.filter(|_| can_read_heads);
    let known_heads = commitments.iter().filter_map(|commitment| match commitment {
        SignedCommitment::Head(certified) => Some(certified),
        _ => None,
    });
    if let Some(finding) =
        head.as_ref().and_then(|head| find_head_fault(&remote.genesis, head, known_heads))
    {
        return Err(finding.into());
    }
    Ok(Observation {
        remote,
        statement,
        head,
        epoch,
        signer_indexes: [statement.signature.replica].into(),
        member_set_fork: None,
    })
}
