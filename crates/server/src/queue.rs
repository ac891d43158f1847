//! The queues of the actors' threads, and byte limits on the inputs that no upstream window bounds.

use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::time::Instant;

use tokio::sync::mpsc::UnboundedReceiver;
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

    pub fn get_input(&self) -> &T {
        &self.input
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

/// Receives on a thread without a runtime. It parks as soon as the queue is empty, where
/// crossbeam's receiver first calls `sched_yield` several times. See `journal/leader-cost.md`.
pub(crate) struct BlockingReceiver<T> {
    queue: UnboundedReceiver<T>,
    waker: Waker,
}

struct ThreadWaker(Thread);

impl Wake for ThreadWaker {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

impl<T> BlockingReceiver<T> {
    /// Must be called on the thread that receives.
    pub fn new(queue: UnboundedReceiver<T>) -> Self {
        Self { queue, waker: Arc::new(ThreadWaker(thread::current())).into() }
    }

    /// Returns the next item without waiting. A queue without senders is treated as empty.
    pub fn try_receive(&mut self) -> Option<T> {
        match self.queue.poll_recv(&mut Context::from_waker(&self.waker)) {
            Poll::Ready(item) => item,
            Poll::Pending => None,
        }
    }

    /// Waits for the next item. Returns `None` only once `deadline` has passed.
    pub fn receive_until(&mut self, deadline: Option<Instant>) -> Option<T> {
        loop {
            if let Some(item) = self.try_receive() {
                return Some(item);
            }
            match deadline {
                Some(deadline) => {
                    thread::park_timeout(deadline.checked_duration_since(Instant::now())?);
                }
                None => thread::park(),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::sync::mpsc::unbounded_channel;

    use super::*;

    #[test]
    fn receiver_is_woken_for_every_item() {
        let ((requests, request_queue), (replies, reply_queue)) =
            (unbounded_channel(), unbounded_channel());
        let echo = thread::spawn(move || {
            let mut queue = BlockingReceiver::new(request_queue);
            (0..200).for_each(|_| replies.send(queue.receive_until(None)).unwrap());
        });
        let mut queue = BlockingReceiver::new(reply_queue);
        for number in 0..200 {
            requests.send(number).unwrap();
            let deadline = Instant::now() + Duration::from_secs(600);
            assert_eq!(queue.receive_until(Some(deadline)), Some(Some(number)));
        }
        echo.join().unwrap();
    }

    #[test]
    fn receiver_without_senders_returns_its_items_and_then_waits_for_the_deadline() {
        let (sender, queue) = unbounded_channel();
        sender.send("item").unwrap();
        drop(sender);
        let mut queue = BlockingReceiver::new(queue);
        assert_eq!(queue.receive_until(Some(Instant::now())), Some("item"));
        let deadline = Instant::now() + Duration::from_millis(5);
        assert_eq!(queue.receive_until(Some(deadline)), None);
        assert!(Instant::now() >= deadline);
    }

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
