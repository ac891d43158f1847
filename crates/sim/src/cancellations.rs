//! The clients' cancellations: at random times, and timed to race with a heal.

use zledger_replica::{ConsensusInput, Effect};
use zledger_types::service::ReceiptMode;
use zledger_types::{Control, RegionId};

use crate::client::{Job, Operation};
use crate::coverage::Counter;
use crate::machine::Address;
use crate::scenario::MILLISECOND_US;
use crate::world::{Event, World};

impl World {
    /// Returns the cancellation of some holds from `source` that are cancellable now, if it has any.
    pub fn draw_cancellation(
        &mut self,
        source: RegionId,
        destination: RegionId,
    ) -> Option<Operation> {
        let transfers = self.checker.list_cancellable(source, destination);
        let mut keys: Vec<_> = transfers.iter().map(|transfer| transfer.get_key()).collect();
        let max_count = Some(keys.len() as u64).filter(|&count| count > 0)?;
        self.random.shuffle_items(&mut keys);
        keys.truncate(self.random.draw_logarithmic(1..=max_count.div_ceil(2)) as usize);
        let mode = self.random.choose_item(&[ReceiptMode::Individual, ReceiptMode::Shared]);
        Some(Operation::Cancel(keys, mode))
    }

    /// Schedules cancellations around the signing point that follows a link's change to sending.
    pub fn trigger_cancellations(&mut self, Address { region, .. }: Address, effect: &Effect) {
        let Effect::ConsensusActor(ConsensusInput::Propose(_, control)) = effect else { return };
        let &Control::SetLinkState(peer, state) = control else { return };
        for _ in (0..3).filter(|_| state.get_send_limit() != Some(0)) {
            let Some(operation) = self.draw_cancellation(region, peer) else { return };
            self.coverage.count(Counter::CancellationAtHeal);
            let job = Job { region, replica: None, operation, is_required: false };
            let delay_us = self.random.draw_logarithmic(16..=32 * MILLISECOND_US);
            self.schedule_timer(delay_us, Event::Retry(Box::new(job)));
        }
    }
}
