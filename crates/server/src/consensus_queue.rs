//! The consensus actor's queue, which wakes its thread only for an input that its [`Deferral`] does
//! not allow.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::{Mutex, MutexGuard};
use std::task::{Poll, Waker};

use zledger_replica::{ConsensusInput, Deferral};

use crate::queue::Queued;

/// This many inputs wake the consensus actor in any case, so that it handles them while the round
/// replicates.
const MAX_DEFERRED_COUNT: usize = 32;

#[derive(Default)]
pub(crate) struct ConsensusQueue(Mutex<State>);

#[derive(Default)]
struct State {
    inputs: VecDeque<Queued<ConsensusInput>>,
    /// Present while the consensus actor waits.
    waiter: Option<(Deferral, Waker)>,
}

impl ConsensusQueue {
    pub fn send(&self, input: Queued<ConsensusInput>) {
        let mut state = self.lock_state();
        let is_full = state.inputs.len() + 1 >= MAX_DEFERRED_COUNT;
        let waiter =
            state.waiter.take_if(|(deferral, _)| is_full || !deferral.allows(input.get_input()));
        state.inputs.push_back(input);
        drop(state);
        if let Some((_, waker)) = waiter {
            waker.wake();
        }
    }

    /// Waits for an input that `deferral` does not allow. It always yields, which lets the
    /// connection tasks send what the consensus actor has queued.
    pub async fn wait_for_input(&self, deferral: Deferral) {
        let mut has_yielded = false;
        poll_fn(|context| {
            let mut state = self.lock_state();
            let is_ready = state.inputs.len() >= MAX_DEFERRED_COUNT
                || state.inputs.iter().any(|input| !deferral.allows(input.get_input()));
            state.waiter = (!is_ready).then(|| (deferral, context.waker().clone()));
            has_yielded |= !is_ready;
            if is_ready { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
        if !has_yielded {
            tokio::task::yield_now().await;
        }
    }

    /// Moves the first `max_count` inputs, or all, to `inputs`.
    pub fn take_inputs(&self, inputs: &mut Vec<Queued<ConsensusInput>>, max_count: usize) {
        let mut state = self.lock_state();
        let count = state.inputs.len().min(max_count);
        inputs.extend(state.inputs.drain(..count));
        state.waiter = None;
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering};
    use std::task::{Context, Wake};

    use super::*;

    const DEFERRAL: Deferral =
        Deferral { is_round_blocked: true, is_quorum_missing: true, is_executor_unawaited: false };

    #[derive(Default)]
    struct WakeCounter(AtomicUsize);

    impl Wake for WakeCounter {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, Ordering::Relaxed);
        }
    }

    /// Sends `inputs` to a waiting consensus actor, and returns how many it took to wake it.
    fn count_inputs_until_wake_up(
        queue: &ConsensusQueue,
        mut inputs: impl Iterator<Item = ConsensusInput>,
    ) -> Option<usize> {
        let counter = Arc::<WakeCounter>::default();
        let (waker, mut wait) = (counter.clone().into(), pin!(queue.wait_for_input(DEFERRAL)));
        assert!(wait.as_mut().poll(&mut Context::from_waker(&waker)).is_pending());
        let index = inputs.position(|input| {
            queue.send(Queued::new(input, None));
            counter.0.load(Ordering::Relaxed) > 0
        });
        let is_ready = wait.poll(&mut Context::from_waker(&waker)).is_ready();
        assert_eq!(is_ready, index.is_some());
        index.map(|index| index + 1)
    }

    #[test]
    fn deferred_inputs_arrive_in_order_with_the_one_that_wakes_the_consensus_actor() {
        let (queue, mut inputs) = (ConsensusQueue::default(), Vec::new());
        assert_eq!(count_inputs_until_wake_up(&queue, (1..3).map(ConsensusInput::Persisted)), None);
        let later =
            [ConsensusInput::Persisted(3), ConsensusInput::Executed { height: 1, time_us: 0 }];
        assert_eq!(count_inputs_until_wake_up(&queue, later.into_iter()), Some(2));
        queue.take_inputs(&mut inputs, 3);
        let numbers = inputs.into_iter().map(|input| match input.into_input() {
            ConsensusInput::Persisted(number) => number,
            _ => 0,
        });
        assert_eq!(numbers.collect::<Vec<_>>(), [1, 2, 3]);
    }

    #[test]
    fn many_deferred_inputs_wake_the_consensus_actor() {
        let inputs = (0..1000).map(ConsensusInput::Persisted);
        let count = count_inputs_until_wake_up(&ConsensusQueue::default(), inputs);
        assert_eq!(count, Some(MAX_DEFERRED_COUNT));
    }

    #[tokio::test]
    async fn queued_input_ends_a_wait_that_no_longer_defers_it() {
        let (queue, timeout) = (ConsensusQueue::default(), std::time::Duration::from_millis(5));
        queue.send(Queued::new(ConsensusInput::Persisted(1), None));
        assert!(tokio::time::timeout(timeout, queue.wait_for_input(DEFERRAL)).await.is_err());
        let wait = queue.wait_for_input(Deferral::default());
        tokio::time::timeout(timeout * 100_000, wait).await.unwrap();
    }
}
