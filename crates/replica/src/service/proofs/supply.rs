//! Lookups and proofs of issuances and redemptions.

use zledger_merkle::{compute_tree_head, prove_inclusion};
use zledger_types::service::{AuditRecord, PublishedProof, ServiceError};
use zledger_types::{BankId, Event, Position, RequestKey, TransferId, TransferProof};

use crate::Ports;
use crate::history::{HistoryReader, Side};
use crate::service::Service;

impl<P: Ports> Service<P> {
    /// Reads, linearizably, the request that the treasury or the operator sent under `id`.
    pub async fn read_audit_record(
        &self,
        id: TransferId,
    ) -> Result<Option<AuditRecord>, ServiceError> {
        self.wait_until_current().await?;
        let key = RequestKey { bank: BankId::TREASURY, id };
        self.read_blocks(key.bank, 1, &mut Vec::new(), move |reader| {
            let mut found = None;
            reader.find_events(Side::Source, &[key], |_, position, event| {
                if let Event::Request { request, outcome } = event {
                    found = Some((request.into_owned(), outcome, position));
                }
            })?;
            let Some((request, outcome, position)) = found else { return Ok(None) };
            let time_ms = reader.read_event(position)?.get_header().time_ms;
            Ok(Some(AuditRecord { request, outcome, position, time_ms }))
        })
        .await
    }

    /// Proves the event at a position that [`Self::read_audit_record`] returned against the
    /// checkpoint `number`, by default the latest.
    pub async fn prove_audit_record(
        &self,
        position: Position,
        number: Option<u64>,
    ) -> Result<PublishedProof, ServiceError> {
        let (region, number) = (self.context.region(), self.resolve_checkpoint(number).await?);
        let proof = self.run_history_job(BankId::TREASURY, move |history| {
            let checkpoint = history.read_checkpoint(number)?;
            let (mut reader, height) =
                (HistoryReader::new(history), checkpoint.cut.get_height(region));
            if position.height > height || !reader.covers_height(height) {
                return Ok(None);
            }
            let source = reader.read_event(position)?;
            let steps =
                reader.prove_steps(&(position, source.get_event(position.index)?), height)?;
            let tree = &history.files.checkpoints.tree;
            let checkpoint_path = prove_inclusion(tree, number - 1, number)?;
            Ok(Some(PublishedProof {
                proof: TransferProof { checkpoint, checkpoint_path, steps, outcome: None },
                root: compute_tree_head(tree, number)?.root,
                unavailable_regions: Vec::new(),
            }))
        });
        proof.await?.ok_or_else(|| {
            let height = position.height;
            ServiceError::NotFound(format!("checkpoint {number} does not cover block {height}"))
        })
    }
}
