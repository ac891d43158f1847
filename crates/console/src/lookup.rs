//! Finds a transfer in any region, and verifies its proof with the auditor's code.
//!
//! A proof is only as good as its root. So the root comes from every region that has the
//! checkpoint, all of them must agree, and the result names them.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use zledger_audit::{ProvenTransfer, verify_proof_document};
use zledger_client::api::{OutcomeStatus, ProblemCode, Proof, Transfer, Uuid};
use zledger_client::{Client, Error, Origin};
use zledger_types::Hash;

use crate::overview::{Overview, Quorum};

/// Another region learns of a new checkpoint within about one round trip.
const ROOT_RETRY_DELAY: Duration = Duration::from_millis(500);
/// The timeout for a region that was down at the last poll. It allows one round trip.
const DOWN_REGION_TIMEOUT: Duration = Duration::from_millis(400);
const MAX_CONCURRENT_READS: usize = 8;

/// The result of a lookup. An id is unique only within its bank and source region.
#[derive(Default, Serialize)]
pub(crate) struct LookupResult {
    matches: Vec<Match>,
    /// The transfers with the id that the named bank neither sent nor received.
    other_bank_count: usize,
    searched_regions: Vec<String>,
    /// A message for each region that gave no answer, and so may hold another match.
    errors: Vec<String>,
}

/// A region's record of a transfer, and the parameters that select it there.
struct Record<'a> {
    transfer: Transfer,
    origin: Origin<'a>,
}

#[derive(Serialize)]
struct Match {
    transfer: Transfer,
    proof: Verdict,
}

#[derive(Serialize)]
#[serde(tag = "verdict", rename_all = "snake_case")]
enum Verdict {
    Verified {
        proven: Box<ProvenTransfer>,
        root_sources: Vec<String>,
        document: Box<Proof>,
    },
    /// No checkpoint covers the transfer yet, or a region did not answer.
    Unavailable {
        cause: String,
    },
    Invalid {
        cause: String,
    },
}

#[derive(Clone)]
pub(crate) struct TransferFinder {
    pub client: Client,
    pub regions: Vec<String>,
    /// The regions that had no quorum, or were unreachable, at the last poll.
    pub down_regions: Vec<String>,
    /// The id of the trust root.
    pub ledger: Hash,
}

impl TransferFinder {
    /// Returns a finder that does not wait for the regions that `overview` shows as down.
    pub fn adapt_to_overview(&self, overview: &Overview) -> Self {
        let down_regions = (overview.summaries.iter())
            .filter(|(_, summary)| matches!(summary.quorum, Quorum::Lost | Quorum::Unreachable));
        Self { down_regions: down_regions.map(|(name, _)| name.clone()).collect(), ..self.clone() }
    }

    /// A region that was down is still asked, because it may have recovered since the poll.
    fn select_client(&self, region: &str) -> Client {
        match self.down_regions.iter().any(|name| name == region) {
            true => self.client.with_timeout(DOWN_REGION_TIMEOUT),
            false => self.client.clone(),
        }
    }

    /// Searches every bank's ids, and keeps the transfers that `bank` sent or received.
    pub async fn find_transfer(&self, id: Uuid, bank: Option<u16>) -> LookupResult {
        let queries = self.regions.iter().map(|region| self.search_region(region, id));
        let (mut result, mut records) = (LookupResult::default(), Vec::new());
        for (region, reply) in self.regions.iter().zip(join_all(queries).await) {
            match reply {
                Ok(found) => {
                    records.extend(found);
                    result.searched_regions.push(region.clone());
                }
                Err(error) => result.errors.push(describe_failure(region, &error)),
            }
        }
        // The destination's record stands in only if the source did not answer.
        records.sort_by_key(|Record { transfer: record, .. }| {
            (
                record.debit_account.clone(),
                record.position.region != record.debit_account.get_region(),
            )
        });
        records.dedup_by_key(|record| record.transfer.debit_account.clone());
        let total_count = records.len();
        records.retain(|record| bank.is_none_or(|bank| has_party(&record.transfer, bank)));
        result.other_bank_count = total_count - records.len();
        for Record { transfer, origin } in records {
            result
                .matches
                .push(Match { proof: self.prove_transfer(id, origin, &transfer).await, transfer });
        }
        result
    }

    /// The id index is keyed by the sending bank, so each bank of the directory is one read.
    async fn search_region(&self, region: &str, id: Uuid) -> Result<Vec<Record<'_>>, Error> {
        let banks = self.select_client(region).get_directory(region).await?.banks;
        let reads = stream::iter(banks).map(|entry| self.read_records(region, id, entry.bank));
        reads.buffer_unordered(MAX_CONCURRENT_READS).try_concat().await
    }

    /// Names the source region only if necessary, because version 0.1.0 refuses that parameter.
    async fn read_records(
        &self,
        region: &str,
        id: Uuid,
        bank: u16,
    ) -> Result<Vec<Record<'_>>, Error> {
        let (mut origins, mut records) = (vec![Origin::from(Some(bank))], Vec::new());
        while let Some(origin) = origins.pop() {
            match self.client.get_transfer(region, id, origin).await {
                Ok(transfer) => records.push(Record { transfer, origin }),
                Err(error) if error.has_code(ProblemCode::NotFound) => {}
                Err(error)
                    if error.has_code(ProblemCode::AmbiguousId)
                        && origin.source_region.is_none() =>
                {
                    let sources = self.regions.iter().map(String::as_str);
                    origins.extend(
                        sources.map(|source| Origin { source_region: Some(source), ..origin }),
                    );
                }
                Err(error) => return Err(error),
            }
        }
        Ok(records)
    }

    async fn prove_transfer(&self, id: Uuid, origin: Origin<'_>, transfer: &Transfer) -> Verdict {
        let document =
            match self.client.get_proof(&transfer.position.region, id, origin, None).await {
                Ok(document) => document,
                Err(error) if error.has_code(ProblemCode::NotFound) => {
                    let cause = "No checkpoint covers this transfer yet. While the links are up, \
                                 one does within seconds: look it up again.";
                    return Verdict::Unavailable { cause: cause.into() };
                }
                Err(error) => return Verdict::Unavailable { cause: error.to_string() },
            };
        let queries = self.regions.iter().map(|region| self.read_root(region, document.checkpoint));
        let replies = self.regions.iter().zip(join_all(queries).await);
        let (root_sources, roots): (Vec<_>, Vec<_>) =
            replies.filter_map(|(region, root)| Some((region.clone(), root.ok()?))).unzip();
        if roots.is_empty() {
            let cause = format!("no region returned checkpoint {}", document.checkpoint);
            return Verdict::Unavailable { cause };
        }
        match verify_proof(&document, &roots, self.ledger, id, transfer) {
            Ok(proven) => {
                Verdict::Verified { proven: proven.into(), root_sources, document: document.into() }
            }
            Err(error) => Verdict::Invalid { cause: format!("{error:#}") },
        }
    }

    async fn read_root(&self, region: &str, number: u64) -> Result<String, Error> {
        let client = self.select_client(region);
        let mut reply = client.get_checkpoint(region, Some(number)).await;
        if reply.as_ref().is_err_and(|error| error.has_code(ProblemCode::NotFound)) {
            tokio::time::sleep(ROOT_RETRY_DELAY).await;
            reply = client.get_checkpoint(region, Some(number)).await;
        }
        Ok(reply?.root)
    }
}

fn has_party(transfer: &Transfer, bank: u16) -> bool {
    let accounts = [&transfer.debit_account, &transfer.credit_account];
    accounts.iter().any(|account| account.split(':').nth(1) == Some(&bank.to_string()))
}

fn describe_failure(region: &str, error: &Error) -> String {
    match error.get_problem() {
        Some(problem) => format!("{region} refused the lookup: {}.", problem.detail),
        None => format!("{region} did not answer, and may have the transfer ({error})."),
    }
}

/// Checks that `document` proves, under the one root in `roots`, the transfer that the page shows.
fn verify_proof(
    document: &Proof,
    roots: &[String],
    ledger: Hash,
    id: Uuid,
    shown: &Transfer,
) -> Result<ProvenTransfer> {
    let number = document.checkpoint;
    ensure!(
        roots.iter().all(|root| *root == roots[0]),
        "regions report different roots for checkpoint {number}: {roots:?}"
    );
    let root = roots[0].parse().ok().with_context(|| format!("invalid root {:?}", roots[0]))?;
    let proven = verify_proof_document(document, root)?;
    ensure!(proven.ledger == ledger, "the proof is of ledger {}; expected {ledger}", proven.ledger);
    let content = &proven.transfer;
    let is_same = (content.id, shown.id) == (id, id)
        && (&content.debit_account, &content.credit_account)
            == (&shown.debit_account, &shown.credit_account)
        && (&content.amount, &content.currency) == (&shown.amount, &shown.currency)
        && (&content.reference, content.deadline) == (&shown.reference, shown.deadline);
    ensure!(is_same, "the proof is of another transfer: {content:?}");
    // Only `held` can change after the checkpoint.
    let is_consistent = proven.status == OutcomeStatus::Held
        || (proven.status, proven.reason) == (shown.status, shown.reason)
        || shown.status == OutcomeStatus::Held;
    ensure!(
        is_consistent,
        "the proven status is {}, but the region reports {}",
        proven.status,
        shown.status
    );
    Ok(proven)
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    #[test]
    fn a_proof_counts_only_for_the_shown_transfer_under_an_undisputed_root() {
        let vectors: Value =
            serde_json::from_str(include_str!("../../../test-vectors/transfer-proofs.json"))
                .unwrap();
        let document: Proof = serde_json::from_value(vectors[0]["document"].clone()).unwrap();
        let proven = verify_proof_document(&document, document.root.parse().unwrap()).unwrap();
        let mut shown = serde_json::to_value(&document.transfer).unwrap();
        shown["status"] = json!(proven.status);
        shown["position"] = json!({"region": "sg", "height": 1, "index": 0});
        let shown: Transfer = serde_json::from_value(shown).unwrap();
        let (root, other_root) = (document.root.clone(), "00".repeat(32));
        let roots = [root.clone(), root.clone()];
        let verify = |roots: &[String], ledger, id, shown: &Transfer| {
            verify_proof(&document, roots, ledger, id, shown).map_err(|error| error.to_string())
        };
        assert_eq!(verify(&roots, proven.ledger, shown.id, &shown), Ok(proven.clone()));

        let other_amount = Transfer { amount: "0.01".into(), ..shown.clone() };
        let other_status = Transfer { status: OutcomeStatus::Refunded, ..shown.clone() };
        for (result, expected) in [
            (
                verify(&[root, other_root.clone()], proven.ledger, shown.id, &shown),
                "different roots",
            ),
            (verify(&[other_root], proven.ledger, shown.id, &shown), "root"),
            (verify(&roots, proven.root, shown.id, &shown), "of ledger"),
            (verify(&roots, proven.ledger, Uuid::max(), &shown), "another transfer"),
            (verify(&roots, proven.ledger, shown.id, &other_amount), "another transfer"),
            (verify(&roots, proven.ledger, shown.id, &other_status), "proven status"),
        ] {
            assert!(result.as_ref().is_err_and(|error| error.contains(expected)), "{result:?}");
        }
    }
}
