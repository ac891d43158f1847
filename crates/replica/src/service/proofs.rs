//! Checkpoints, and proofs of transfers against them.

mod supply;

use std::io;
use std::sync::Arc;

use futures_util::future::try_join;
use zledger_merkle::{compute_tree_head, prove_inclusion};
use zledger_types::service::{PublishedCheckpoint, PublishedProof, ServiceError};
use zledger_types::{
    BankId, Checkpoint, Event, EventProof, Hash, LATEST_HEIGHT, Outcome, Position, RegionId,
    RequestKey, Transfer, TransferId, TransferProof, sign_checkpoint_note,
};

use super::Service;
use crate::Ports;
use crate::calls::{Address, Call, CallResult};
use crate::history::{HistoryReader, Side};

/// Allows for a relayed route and a retransmission.
const REGION_TIMEOUT_US: u64 = 2_500_000;

impl<P: Ports> Service<P> {
    /// Reads the checkpoint `number`, by default the latest that the region has recorded.
    pub async fn read_checkpoint(
        &self,
        number: Option<u64>,
    ) -> Result<PublishedCheckpoint, ServiceError> {
        let (history, number) = (&self.context.history, self.resolve_checkpoint(number).await?);
        let (tree, checkpoint) = self.read_history(1, |_| {
            let tree = compute_tree_head(&history.files.checkpoints.tree, number)?;
            Ok((tree, history.read_checkpoint(number)?))
        })?;
        Ok(PublishedCheckpoint {
            checkpoint,
            root: tree.root,
            note: sign_checkpoint_note(
                &self.context.genesis,
                &*self.get_signer(LATEST_HEIGHT)?,
                tree,
            ),
        })
    }

    fn has_lost_head(&self, number: u64) -> Result<bool, ServiceError> {
        let (history, view) = (&self.context.history, self.context.history.get_view());
        let readmissions = &view.administration.readmissions;
        if readmissions.get_epoch(self.context.region()) == 0 {
            return Ok(false);
        }
        let checkpoint = self.read_history(1, |_| history.read_checkpoint(number))?;
        Ok(readmissions.is_lost_height(checkpoint.cut.get_height(self.context.region())))
    }

    /// Proves a transfer of the sender `bank` against the checkpoint `number`, by default the
    /// latest. It asks the transfer's other region only for a step that has not arrived here.
    /// Without a `source` region, the id must match only one transfer.
    pub async fn prove_transfer(
        &self,
        bank: BankId,
        id: TransferId,
        source: Option<RegionId>,
        number: Option<u64>,
    ) -> Result<PublishedProof, ServiceError> {
        let key = RequestKey { bank, id };
        let is_latest = number.is_none();
        let (number, mut candidates) = self.prove_from_history(key, source, number).await?;
        if self.has_lost_head(number)? {
            let cause =
                format!("checkpoint {number} has a head of blocks that this region has lost");
            return Err(if is_latest {
                ServiceError::Unavailable(cause)
            } else {
                ServiceError::NotFound(cause)
            });
        }
        if candidates.len() > 1 {
            let get_name = |candidate: &Candidate| {
                self.context.genesis.get_region_name(candidate.source).into()
            };
            return Err(ServiceError::AmbiguousId(candidates.iter().map(get_name).collect()));
        }
        let not_covered = || {
            let cause = format!("checkpoint {number} covers no transfer {id} of bank {bank}");
            ServiceError::NotFound(cause)
        };
        let LocalProof { mut proof, root, transfer, missing_side } =
            candidates.pop().and_then(|candidate| candidate.proof).ok_or_else(not_covered)?;
        let mut unavailable_regions = Vec::new();
        if let Some(side) = missing_side {
            match (side, self.fetch_steps(side, &transfer, &proof.checkpoint).await?) {
                (Side::Source | Side::Cancellation, steps) if steps.is_empty() => {
                    let cause = "the debit account's region is unreachable";
                    return Err(ServiceError::Unavailable(cause.to_owned()));
                }
                (Side::Source | Side::Cancellation, steps) => proof.steps = steps,
                (Side::Destination, steps) if steps.len() == 1 => {
                    _ = proof.steps.splice(1..1, steps)
                }
                (Side::Destination, _) => unavailable_regions.push(get_region(side, &transfer)),
            }
        }
        Ok(PublishedProof { proof, root, unavailable_regions })
    }

    /// Also returns the checkpoint's number. The latest rarely changes during a ReadIndex, so the
    /// proof is made meanwhile, and made again if it did.
    async fn prove_from_history(
        &self,
        key: RequestKey,
        source: Option<RegionId>,
        number: Option<u64>,
    ) -> Result<(u64, Vec<Candidate>), ServiceError> {
        let region = self.context.region();
        let prove = |number| async move {
            let work = move |reader: &mut HistoryReader<'_>| {
                prove_candidates(reader, region, key, source, number)
            };
            self.read_blocks(key.bank, 1, &mut Vec::new(), work).await
        };
        // Until a restarted replica has verified its id index, a lookup finds nothing.
        if HistoryReader::new(&self.context.history).height() == 0 {
            self.wait_until_current().await?;
        }
        let known = self.context.history.get_view().global.get_checkpoint_number();
        if number.is_some() || known == 0 {
            let number = self.resolve_checkpoint(number).await?;
            let ((), proof) = try_join(self.wait_for_revocations(), prove(number)).await?;
            return Ok((number, proof));
        }
        let (latest, proof) = try_join(self.resolve_checkpoint(None), prove(known)).await?;
        Ok((latest, if latest == known { proof } else { prove(latest).await? }))
    }

    /// Returns `number`, by default the latest, once this replica has that checkpoint.
    async fn resolve_checkpoint(&self, number: Option<u64>) -> Result<u64, ServiceError> {
        let get_latest = || self.context.history.get_view().global.get_checkpoint_number();
        if number.is_none_or(|number| number > get_latest()) {
            self.wait_until_current().await?;
        }
        match (number, get_latest()) {
            (_, 0) => Err(ServiceError::NotFound("the region has no checkpoint yet".to_owned())),
            (None, latest) if self.is_skipped(latest)? => Err(ServiceError::Unavailable(format!(
                "the regions are skipping checkpoint numbers after a loss, and have reached {latest}"
            ))),
            (None, latest) => Ok(latest),
            (Some(number), latest) if (1..=latest).contains(&number) => (!self
                .is_skipped(number)?)
            .then_some(number)
            .ok_or_else(|| {
                ServiceError::NotFound(format!(
                    "checkpoint {number} was skipped, because lost regions may have published it"
                ))
            }),
            (Some(number), latest) => Err(ServiceError::NotFound(format!(
                "checkpoint {number} is outside the region's range, 1 to {latest}"
            ))),
        }
    }

    /// Returns whether `number`, which this replica has, is a [placeholder](Checkpoint::is_placeholder).
    fn is_skipped(&self, number: u64) -> Result<bool, ServiceError> {
        let history = &self.context.history;
        let term = history.get_view().global.latest_checkpoint.as_ref().map_or(0, |it| it.term);
        Ok(number <= Checkpoint::get_skipped_number(term)
            && self.read_history(1, |_| history.read_checkpoint(number))?.is_placeholder())
    }

    /// Returns no step if the region on `side` does not answer.
    async fn fetch_steps(
        &self,
        side: Side,
        transfer: &Transfer,
        checkpoint: &Checkpoint,
    ) -> Result<Vec<EventProof>, ServiceError> {
        let (region, source) = (get_region(side, transfer), get_region(Side::Source, transfer));
        let height = checkpoint.cut.get_height(region);
        let call = Call::ProveSteps { side, source, key: transfer.get_key(), height };
        Ok(
            match self.send_call(Address { region, replica: None }, call, REGION_TIMEOUT_US).await?
            {
                CallResult::Steps(steps) => steps,
                _ => Vec::new(),
            },
        )
    }
}

/// What one replica can prove from its own history.
struct LocalProof {
    proof: TransferProof,
    root: Hash,
    transfer: Transfer,
    /// The other region's part in the transfer, if it has a covered step that `proof` lacks.
    missing_side: Option<Side>,
}

/// A transfer that matches a request for a proof.
struct Candidate {
    source: RegionId,
    proof: Option<LocalProof>,
}

/// Returns each transfer that `region` knows under `key`, and that is from `source` if present.
fn prove_candidates(
    reader: &mut HistoryReader<'_>,
    region: RegionId,
    key: RequestKey,
    source: Option<RegionId>,
    number: u64,
) -> io::Result<Vec<Candidate>> {
    let mut candidates = Vec::new();
    for (_, position, _, event) in reader.find_transfer_events(&[key])? {
        let transfer = event.get_transfer().expect("only transfers are found");
        let found = get_region(Side::Source, transfer);
        if source.is_none_or(|source| source == found) {
            let proof = prove_locally(reader, region, (position, event), number)?;
            candidates.push(Candidate { source: found, proof });
        }
    }
    Ok(candidates)
}

/// Proves the transfer whose first event in `region` is `first`. Returns `None` if checkpoint
/// `number` covers no step.
fn prove_locally(
    reader: &mut HistoryReader<'_>,
    region: RegionId,
    first: (Position, Event<'_>),
    number: u64,
) -> io::Result<Option<LocalProof>> {
    let transfer = first.1.get_transfer().expect("only transfers are found").clone();
    let history = reader.get_history();
    let checkpoint = Arc::unwrap_or_clone(history.read_cached_checkpoint(number)?);
    let height = checkpoint.cut.get_height(region);
    if !reader.covers_height(height) {
        if history.get_view().administration.readmissions.is_lost_height(height) {
            return Ok(None);
        }
        // The region was rolled back, and has learned of a checkpoint with its lost head.
        return Err(io::Error::other(format!(
            "checkpoint {number} has the unknown height {height}"
        )));
    }
    let steps = reader.prove_steps(&first, height)?;
    let (source, destination) = (transfer.debit_account.region(), transfer.credit_account.region());
    let (outgoing, incoming) = (
        checkpoint.cut.get_channel(source, destination),
        checkpoint.cut.get_channel(destination, source),
    );
    let (mut outcome, mut missing_side) = (None, None);
    match first.1 {
        Event::Decision { sequence, .. }
            if steps.is_empty()
                && outgoing.is_some_and(|outgoing| sequence < outgoing.sent_count) =>
        {
            missing_side = Some(Side::Source);
        }
        _ if steps.is_empty() => return Ok(None),
        // The destination has no part in this ending.
        _ if steps.iter().any(|step| matches!(step.event, Event::Cancellation { .. })) => {}
        Event::Request { outcome: Outcome::Held { sequence }, .. }
            if incoming.is_some_and(|summary| sequence < summary.decided_count) =>
        {
            outcome = history.prove_outcome(&transfer, sequence, &checkpoint)?;
            missing_side = outcome.is_none().then_some(Side::Destination);
        }
        _ => {}
    }
    let tree = &history.files.checkpoints.tree;
    let checkpoint_path = prove_inclusion(tree, number - 1, number)?;
    let proof = TransferProof { checkpoint, checkpoint_path, steps, outcome };
    Ok(Some(LocalProof {
        proof,
        root: compute_tree_head(tree, number)?.root,
        transfer,
        missing_side,
    }))
}

fn get_region(side: Side, transfer: &Transfer) -> RegionId {
    match side {
        Side::Source | Side::Cancellation => transfer.debit_account.region(),
        Side::Destination => transfer.credit_account.region(),
    }
}
