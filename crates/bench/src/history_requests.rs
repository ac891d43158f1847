//! Status reads, resends and proof requests for transfers from the whole run.
//!
//! Recent transfers would measure only the replicas' caches, so the requests draw from a uniform
//! sample of everything that a region has acknowledged.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use anyhow::Result;
use parking_lot::Mutex;

use crate::check::ViolationKind;
use crate::context::LIVE_TIMEOUT;
use crate::evidence::{ProofSample, verify_proof};
use crate::history::{Outcome, Timestamp, Transfer};
use crate::report::RequestErrors;
use crate::session::{Session, TimedSample};
use crate::workload::Workload;

/// Enough that 10 s at 10,000 requests a second repeat few transfers.
const MAX_SAMPLE_SIZE: usize = 1 << 18;
/// A session keeps this many proofs for the checker, and verifies only later ones at once. That
/// takes CPU time from the measured replicas.
const MAX_UNVERIFIED_PROOF_COUNT: usize = 1 << 14;

/// The transfers of one region whose random ids end with enough zero bits. That number grows with
/// the history, and most transfers are skipped without taking the lock.
#[derive(Default)]
pub struct HistorySample {
    min_zero_count: AtomicU32,
    transfers: Mutex<Vec<(Transfer, Outcome)>>,
}

impl HistorySample {
    pub fn offer_transfers(&self, transfers: &[Transfer], outcomes: &[Outcome]) {
        let is_sampled = |transfer: &Transfer| {
            transfer.id.as_u128().trailing_zeros() >= self.min_zero_count.load(Relaxed)
        };
        for (transfer, outcome) in
            transfers.iter().zip(outcomes).filter(|(sent, _)| is_sampled(sent))
        {
            let mut sample = self.transfers.lock();
            sample.push((*transfer, *outcome));
            if sample.len() >= MAX_SAMPLE_SIZE {
                self.min_zero_count.fetch_add(1, Relaxed);
                sample.retain(|(transfer, _)| is_sampled(transfer));
            }
        }
    }

    pub fn draw_transfer(&self, workload: &mut Workload) -> Option<(Transfer, Outcome)> {
        let sample = self.transfers.lock();
        (!sample.is_empty()).then(|| sample[workload.draw_index(sample.len())])
    }
}

/// The result of one request for a proof.
#[derive(Clone, Copy, Debug)]
pub struct ProofRead {
    /// At least the timeout if the request failed.
    pub latency: TimedSample,
    /// Whether there was no proof, or one without a step of an unreachable region.
    pub is_error: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum HistoryRequestKind {
    StatusRead,
    Resend,
    Proof,
}

/// The timing of one request of any kind. Its answer is in the checker's record.
#[derive(Clone, Copy, Debug)]
pub struct HistoryRequest {
    pub scheduled_at: Timestamp,
    pub send_delay_us: u64,
    /// At least the timeout if the request failed.
    pub latency_us: u64,
    pub is_error: bool,
}

impl Session {
    /// Sends and times a request about an acknowledged transfer.
    pub async fn send_history_request(
        &self,
        kind: HistoryRequestKind,
        (transfer, outcome): (Transfer, Outcome),
        scheduled_at: Timestamp,
    ) {
        let measure_delay = || self.context.clock.read_time().saturating_sub(scheduled_at);
        let send_delay_us = measure_delay();
        let is_error = match kind {
            HistoryRequestKind::StatusRead => self.read_status(transfer).await.is_err(),
            HistoryRequestKind::Resend => self.resend_transfers(&[transfer]).await.is_err(),
            HistoryRequestKind::Proof => {
                self.measure_proof(transfer, outcome, scheduled_at).await.is_err()
            }
        };
        let min_latency_us = if is_error { LIVE_TIMEOUT.as_micros() as u64 } else { 0 };
        let latency_us = measure_delay().max(min_latency_us);
        let request = HistoryRequest { scheduled_at, send_delay_us, latency_us, is_error };
        self.recording.lock().history_requests.push(request);
    }

    /// Counts a request as failed, because too many earlier ones have no answer yet.
    pub fn record_unsent_history_request(&self, scheduled_at: Timestamp) {
        let send_delay_us = self.context.clock.read_time().saturating_sub(scheduled_at);
        let latency_us = LIVE_TIMEOUT.as_micros() as u64;
        let request = HistoryRequest { scheduled_at, send_delay_us, latency_us, is_error: true };
        let recording = &mut *self.recording.lock();
        recording.history_requests.push(request);
        let example = "not sent, because too many earlier ones had no answer".into();
        recording.errors.entry("history").or_default().merge(RequestErrors { count: 1, example });
    }

    /// A transfer that no checkpoint covers yet has no proof, and is not counted among the proofs.
    async fn measure_proof(
        &self,
        transfer: Transfer,
        outcome: Outcome,
        scheduled_at: Timestamp,
    ) -> Result<()> {
        let Some(reply) = self.read_proof(transfer).await.transpose() else { return Ok(()) };
        let mut microseconds = self.context.clock.read_time().saturating_sub(scheduled_at);
        let is_error = !reply.as_ref().is_ok_and(|proof| proof.unavailable_regions.is_empty());
        if is_error {
            microseconds = microseconds.max(LIVE_TIMEOUT.as_micros() as u64);
        }
        let recording = &mut *self.recording.lock();
        let latency = TimedSample { scheduled_at, microseconds };
        recording.proof_reads.push(ProofRead { latency, is_error });
        let sample = ProofSample { transfer, outcome, proof: reply?, is_complete: false };
        if recording.evidence.proofs.len() < MAX_UNVERIFIED_PROOF_COUNT {
            recording.evidence.proofs.push(sample);
            return Ok(());
        }
        match verify_proof(&self.context.layout, &sample) {
            Ok(()) => recording.evidence.add_verified_proof(sample.proof),
            Err(error) => {
                let description = format_args!("transfer {}: {error:#}", transfer.id);
                recording.violations.add(ViolationKind::InvalidProof, description);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::accounts::tests::build_scenario;
    use crate::history::{Position, Status};

    #[test]
    fn the_sample_is_bounded_and_covers_the_whole_history() {
        const BATCH_COUNT: u32 = 300;
        let (scenario, layout) = build_scenario("");
        let mut workload = Workload::new(layout.into(), &scenario.load, 0, 1, 2);
        let candidates = HistorySample::default();
        for height in 0..BATCH_COUNT {
            let outcome = Outcome { position: Position { height, index: 0 }, status: Status::Held };
            candidates.offer_transfers(&workload.draw_batch(1000), &[outcome; 1000]);
        }
        assert!(
            (MAX_SAMPLE_SIZE / 3..MAX_SAMPLE_SIZE).contains(&candidates.transfers.lock().len())
        );
        let mut counts = [0; 3];
        for _ in 0..3000 {
            let (_, outcome) = candidates.draw_transfer(&mut workload).unwrap();
            counts[(3 * outcome.position.height / BATCH_COUNT) as usize] += 1;
        }
        assert!(counts.iter().all(|count| (850..1150).contains(count)), "{counts:?}");
    }
}
