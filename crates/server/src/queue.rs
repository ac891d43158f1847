//! Byte limits on the inputs that no upstream window bounds.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The charge for a queue slot and an allocation, which bounds the number of empty inputs.
const OVERHEAD_BYTES: usize = 256;

/// An input, and its share of a [`Budget`], which is returned when the input leaves its queue.
pub(crate) struct Queued<T> {
    input: T,
    _charge: Charge,
}

/// Absent for an input whose producer bounds what it has outstanding.
pub(crate) type Charge = Option<OwnedSemaphorePermit>;

impl<T> Queued<T> {
    pub fn new(input: T, charge: Charge) -> Self {
        Self { input, _charge: charge }
    }

    pub fn into_input(self) -> T {
        self.input
    }
}

/// A limit on queued bytes. An input above the limit is admitted when nothing else is queued.
pub(crate) struct Budget {
    capacity: usize,
    free: Arc<Semaphore>,
}

impl Budget {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, free: Arc::new(Semaphore::new(capacity)) }
    }

    /// Returns `None` if fewer than `byte_count` bytes are free.
    pub fn try_charge(&self, byte_count: usize) -> Option<OwnedSemaphorePermit> {
        self.free.clone().try_acquire_many_owned(self.compute_cost(byte_count)).ok()
    }

    /// Waits until `byte_count` bytes are free.
    pub async fn charge(&self, byte_count: usize) -> OwnedSemaphorePermit {
        let permit = self.free.clone().acquire_many_owned(self.compute_cost(byte_count));
        permit.await.expect("never closed")
    }

    fn compute_cost(&self, byte_count: usize) -> u32 {
        (byte_count + OVERHEAD_BYTES).min(self.capacity) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn budget_bounds_empty_inputs_and_recovers_when_they_leave() {
        let budget = Budget::new(4 * OVERHEAD_BYTES);
        let charges = std::iter::from_fn(|| budget.try_charge(0));
        let mut queue: Vec<_> = charges.map(|charge| Queued::new((), Some(charge))).collect();
        assert_eq!(queue.len(), 4);
        queue.pop().unwrap().into_input();
        assert!(budget.try_charge(1).is_none() && budget.try_charge(0).is_some());
        queue.clear();
        assert!(budget.try_charge(1 << 40).is_some());
    }
}
