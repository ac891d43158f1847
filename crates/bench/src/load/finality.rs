//! Measures when cross-region transfers become final at their source, by polling a sample.
//!
//! The polls must not become a load of their own. The sample comes from one bank at a time, so one
//! lookup covers it. A channel resolves its transfers in order, so only the oldest few of each
//! destination are looked up, and more only while they keep turning out final.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;

use crate::history::{Outcome, Status, Timestamp, Transfer};
use crate::session::{Session, TimedSample};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
const MIN_SAMPLE_INTERVAL: Timestamp = 5000;
const MAX_PENDING_PER_DESTINATION: usize = 65_536;
const MIN_WINDOW: usize = 2;
const MAX_WINDOW: usize = 256;
/// After the load stops, polling ends once no sample has become final for this long.
const STOP_TIMEOUT: Timestamp = 2_000_000;

#[derive(Clone, Copy)]
struct Pending {
    transfer: Transfer,
    scheduled_at: Timestamp,
}

pub struct FinalityProbe(Mutex<Samples>);

struct Samples {
    /// By destination region, oldest first.
    queues: Vec<VecDeque<Pending>>,
    next_sample_at: Timestamp,
}

impl FinalityProbe {
    pub fn new(region_count: usize) -> Self {
        Self(Mutex::new(Samples { queues: vec![VecDeque::new(); region_count], next_sample_at: 0 }))
    }

    /// Adds at most one held transfer of an acknowledged request to the sample.
    pub fn offer_transfers(
        &self,
        session: &Session,
        batch: &[Transfer],
        outcomes: &[Outcome],
        scheduled_at: Timestamp,
    ) {
        let Some(index) = outcomes.iter().position(|outcome| outcome.status == Status::Held) else {
            return;
        };
        let (transfer, layout, samples) =
            (batch[index], &session.context.layout, &mut *self.0.lock());
        let sampled = samples.queues.iter().find_map(VecDeque::front);
        let is_sampled_bank = sampled.is_none_or(|pending| {
            layout.get_bank(pending.transfer.debit) == layout.get_bank(transfer.debit)
        });
        let queue = &mut samples.queues[transfer.credit.get_region()];
        if is_sampled_bank
            && scheduled_at >= samples.next_sample_at
            && queue.len() < MAX_PENDING_PER_DESTINATION
        {
            queue.push_back(Pending { transfer, scheduled_at });
            samples.next_sample_at = scheduled_at + MIN_SAMPLE_INTERVAL;
        }
    }

    /// Polls until the load `is_stopped` and the sample is final or stuck.
    pub async fn poll_transfers(&self, session: &Session, is_stopped: impl Fn() -> bool) {
        let clock = session.context.clock;
        let (mut window, mut deadline) = (MIN_WINDOW, 0);
        loop {
            let oldest = self.list_oldest(window);
            let final_count =
                if oldest.is_empty() { 0 } else { self.poll_once(session, &oldest).await };
            if final_count > 0 || !is_stopped() {
                deadline = clock.read_time() + STOP_TIMEOUT;
            } else if oldest.is_empty() || clock.read_time() > deadline {
                break;
            }
            if final_count < window {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            window = (MIN_WINDOW + 2 * final_count).min(MAX_WINDOW);
        }
        // What never became final has taken at least until now.
        for pending in self.list_oldest(usize::MAX) {
            record_sample(session, &pending, clock.read_time());
        }
    }

    fn list_oldest(&self, count: usize) -> Vec<Pending> {
        self.0.lock().queues.iter().flat_map(|queue| queue.iter().take(count)).copied().collect()
    }

    /// Looks up `oldest`, and returns how many of them left the sample.
    async fn poll_once(&self, session: &Session, oldest: &[Pending]) -> usize {
        let transfers: Vec<_> = oldest.iter().map(|pending| pending.transfer).collect();
        let invoked_at = session.context.clock.read_time();
        let Ok(outcomes) = session.lookup_transfers(&transfers).await else { return 0 };
        let completed_at = session.context.clock.read_time();
        let (mut final_count, mut held_destination) = (0, None);
        for (pending, outcome) in oldest.iter().zip(outcomes) {
            let is_held = outcome.is_some_and(|outcome| outcome.status == Status::Held);
            let destination = Some(pending.transfer.credit.get_region());
            // One held transfer of each channel tells the checker nearly as much as all of them.
            if !is_held || std::mem::replace(&mut held_destination, destination) != destination {
                let (transfers, outcomes) = ([pending.transfer], [outcome].into_iter());
                session.record_observations(&transfers, invoked_at, completed_at, outcomes);
            }
            if is_held {
                continue;
            }
            let queue = &mut self.0.lock().queues[pending.transfer.credit.get_region()];
            let index = queue.iter().position(|queued| queued.transfer.id == pending.transfer.id);
            queue.remove(index.expect("only this function removes samples"));
            record_sample(session, pending, completed_at);
            final_count += 1;
        }
        final_count
    }
}

fn record_sample(session: &Session, pending: &Pending, final_at: Timestamp) {
    let scheduled_at = pending.scheduled_at;
    let sample = TimedSample { scheduled_at, microseconds: final_at - scheduled_at };
    session.recording.lock().finality_samples.push(sample);
}
