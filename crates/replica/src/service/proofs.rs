//! Checkpoints, and proofs of transfers against them.

use zledger_merkle::{compute_tree_head, prove_inclusion};
use zledger_types::{
    BankId, Checkpoint, Event, EventProof, Outcome, PublishedCheckpoint, PublishedProof, RegionId,
    ServiceError, Transfer, TransferId, TransferProof, sign_checkpoint_note,
};

use super::Service;
use crate::Ports;
use crate::calls::{Address, Call, CallResult};
use crate::history::Side;

/// Allows for a relayed route and a retransmission.
const REGION_TIMEOUT_US: u64 = 2_500_000;

impl<P: Ports> Service<P> {
    /// Reads the checkpoint `number`, by default the latest that the region has recorded.
    pub async fn read_checkpoint(
        &self,
        number: Option<u64>,
    ) -> Result<PublishedCheckpoint, ServiceError> {
        let history = &self.context.history;
        let get_latest = || history.get_view().global.get_checkpoint_number();
        if number.is_none_or(|number| number > get_latest()) {
            self.wait_until_current().await?;
        }
        let latest = get_latest();
        let number = number.unwrap_or(latest);
        if !(1..=latest).contains(&number) {
            return Err(ServiceError::NotFound(match latest {
                0 => "the region has no checkpoint yet".to_owned(),
                _ => format!("checkpoint {number} is outside the region's range, 1 to {latest}"),
            }));
        }
        let tree = compute_tree_head(&history.files.checkpoints.tree, number)
            .map_err(|error| self.report_storage_error(error))?;
        Ok(PublishedCheckpoint {
            checkpoint: history
                .read_checkpoint(number)
                .map_err(|error| self.report_storage_error(error))?,
            root: tree.root,
            note: sign_checkpoint_note(&self.context.genesis, &self.context.signer, tree),
        })
    }

    /// Proves a transfer of the sender `bank` against the checkpoint `number`, by default the
    /// latest. Each of the transfer's regions proves its own events.
    pub async fn prove_transfer(
        &self,
        bank: BankId,
        id: TransferId,
        number: Option<u64>,
    ) -> Result<PublishedProof, ServiceError> {
        let record = self.read_transfers(bank, vec![id]).await?.pop().flatten();
        let not_found = || ServiceError::NotFound(format!("bank {bank} has no transfer {id}"));
        let transfer = record.ok_or_else(not_found)?.transfer;
        let PublishedCheckpoint { checkpoint, root, .. } = self.read_checkpoint(number).await?;
        let number = checkpoint.number;

        let steps = self.fetch_steps(Side::Source, &transfer, &checkpoint).await?;
        let mut steps = steps.ok_or_else(|| {
            ServiceError::Unavailable("the debit account's region is unreachable".to_owned())
        })?;
        let request = steps.first().ok_or_else(|| {
            ServiceError::NotFound(format!("checkpoint {number} does not cover transfer {id}"))
        })?;
        let mut unavailable_regions = Vec::new();
        if is_decision_covered(&request.event, &transfer, &checkpoint) {
            match self.fetch_steps(Side::Destination, &transfer, &checkpoint).await? {
                Some(decision) if decision.len() == 1 => _ = steps.splice(1..1, decision),
                _ => unavailable_regions.push(get_region(Side::Destination, &transfer)),
            }
        }
        let tree = &self.context.history.files.checkpoints.tree;
        let checkpoint_path = prove_inclusion(tree, number - 1, number)
            .map_err(|error| self.report_storage_error(error))?;
        let proof = TransferProof { checkpoint, checkpoint_path, steps };
        Ok(PublishedProof { proof, root, unavailable_regions })
    }

    /// Returns `None` if the region on `side` does not answer.
    async fn fetch_steps(
        &self,
        side: Side,
        transfer: &Transfer,
        checkpoint: &Checkpoint,
    ) -> Result<Option<Vec<EventProof>>, ServiceError> {
        let (region, source) = (get_region(side, transfer), get_region(Side::Source, transfer));
        let height = checkpoint.cut.get_height(region);
        let call = Call::ProveSteps { side, source, key: transfer.get_key(), height };
        Ok(match self.call(Address { region, replica: None }, call, REGION_TIMEOUT_US).await? {
            CallResult::Steps(steps) => Some(steps),
            _ => None,
        })
    }
}

fn get_region(side: Side, transfer: &Transfer) -> RegionId {
    match side {
        Side::Source => transfer.debit_account.region(),
        Side::Destination => transfer.credit_account.region(),
    }
}

fn is_decision_covered(request: &Event<'_>, transfer: &Transfer, checkpoint: &Checkpoint) -> bool {
    let &Event::Request { outcome: Outcome::Held { sequence }, .. } = request else { return false };
    let head = checkpoint.cut.get_head(get_region(Side::Destination, transfer));
    let channel =
        head.and_then(|head| head.channels.get(get_region(Side::Source, transfer).index()));
    channel.is_some_and(|channel| sequence < channel.decided_count)
}
