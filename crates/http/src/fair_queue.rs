//! Slots for expensive jobs, which callers get in round-robin order.
//!
//! By default a caller takes another slot only while more are free than it holds, so one caller
//! occupies at most half of them, rounded up. Another caller's job therefore starts at once, or
//! after one job of each caller ahead of it, however many jobs those have queued.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::{sync::oneshot, task::JoinHandle};
use zledger_types::Principal;

tokio::task_local! {
    /// The sender of the request that the current task handles.
    static CALLER: Principal;
}

/// `None` for a task that handles no request.
type Caller = Option<Principal>;

/// Runs `handler`, whose jobs are then queued as those of `principal`.
pub(crate) fn run_as_caller<F: Future>(
    principal: Principal,
    handler: F,
) -> impl Future<Output = F::Output> {
    CALLER.scope(principal, handler)
}

/// Spawns `task`, whose jobs are queued as those of the current task's caller.
pub(crate) fn spawn_as_caller<F>(task: F) -> JoinHandle<F::Output>
where
    F: Future<Output: Send> + Send + 'static,
{
    match CALLER.try_with(|&principal| principal) {
        Ok(principal) => tokio::spawn(run_as_caller(principal, task)),
        Err(_) => tokio::spawn(task),
    }
}

pub(crate) struct FairQueue(Arc<Mutex<State>>);

struct State {
    free_count: usize,
    /// Whether a caller leaves as many slots free as it holds.
    keeps_reserve: bool,
    held_counts: BTreeMap<Caller, usize>,
    /// The callers with waiting jobs, in the order in which they get a slot.
    waiters: VecDeque<(Caller, VecDeque<oneshot::Sender<Slot>>)>,
}

/// The permission to run one job. It returns to its queue on drop.
pub(crate) struct Slot {
    /// `None` once the slot is returned.
    state: Option<Arc<Mutex<State>>>,
    caller: Caller,
}

impl FairQueue {
    pub fn new(slot_count: usize) -> Self {
        let ((held_counts, waiters), keeps_reserve) = (Default::default(), true);
        Self(Arc::new(Mutex::new(State {
            free_count: slot_count,
            keeps_reserve,
            held_counts,
            waiters,
        })))
    }

    /// Lets one caller use every slot. For short jobs, which another caller can wait for.
    pub fn without_reserve(self) -> Self {
        self.0.lock().keeps_reserve = false;
        self
    }

    /// Waits for a slot for the current task's caller. Dropping the future leaves the queue.
    pub async fn acquire_slot(&self) -> Slot {
        let caller = CALLER.try_with(|&principal| principal).ok();
        let (sender, receiver) = oneshot::channel();
        {
            let mut state = self.0.lock();
            match state.waiters.iter_mut().find(|(waiter, _)| *waiter == caller) {
                Some((_, senders)) => senders.push_back(sender),
                None => state.waiters.push_back((caller, [sender].into())),
            }
            state.grant_slots(&self.0);
        }
        receiver.await.expect("the queue outlives its waiters")
    }
}

impl State {
    fn grant_slots(&mut self, shared: &Arc<Mutex<Self>>) {
        while let Some((caller, mut senders)) = self.pop_eligible_waiter() {
            let sender = senders.pop_front().expect("a waiter has a job");
            match sender.send(Slot { state: Some(shared.clone()), caller }) {
                Ok(()) => {
                    self.free_count -= 1;
                    *self.held_counts.entry(caller).or_default() += 1;
                }
                // The job was cancelled. Returning its slot would lock `shared` again.
                Err(mut slot) => slot.state = None,
            }
            if !senders.is_empty() {
                self.waiters.push_back((caller, senders));
            }
        }
    }

    fn pop_eligible_waiter(&mut self) -> Option<(Caller, VecDeque<oneshot::Sender<Slot>>)> {
        let index = self.waiters.iter().position(|(caller, _)| {
            let held_count = self.held_counts.get(caller).filter(|_| self.keeps_reserve);
            held_count.copied().unwrap_or(0) < self.free_count
        })?;
        self.waiters.remove(index)
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let Some(shared) = self.state.take() else { return };
        let mut state = shared.lock();
        state.free_count += 1;
        state.held_counts.entry(self.caller).and_modify(|count| *count -= 1);
        // A caller that arrived during this job precedes the next job of this caller.
        if let Some(index) = state.waiters.iter().position(|(caller, _)| *caller == self.caller) {
            let waiter = state.waiters.remove(index);
            state.waiters.extend(waiter);
        }
        state.grant_slots(&shared);
    }
}

#[cfg(test)]
mod tests {
    use std::pin::Pin;

    use futures_util::FutureExt;
    use zledger_types::BankId;

    use super::*;

    type Waiter<'a> = Pin<Box<dyn Future<Output = Slot> + 'a>>;

    fn create_waiter(queue: &FairQueue, bank: u16) -> Waiter<'_> {
        Box::pin(run_as_caller(Principal::Bank(BankId(bank)), queue.acquire_slot()))
    }

    fn poll_waiter(waiter: &mut Waiter<'_>) -> Option<Slot> {
        waiter.as_mut().now_or_never()
    }

    #[test]
    fn one_caller_leaves_half_of_the_slots_free() {
        let queue = FairQueue::new(4);
        let mut waiters: Vec<_> = (0..10).map(|_| create_waiter(&queue, 1)).collect();
        let slots: Vec<_> = waiters.iter_mut().filter_map(poll_waiter).collect();
        assert_eq!(slots.len(), 2);
        let other_slots = [2, 3, 4].map(|bank| poll_waiter(&mut create_waiter(&queue, bank)));
        assert_eq!(other_slots.each_ref().map(Option::is_some), [true, true, false]);
    }

    #[test]
    fn new_caller_precedes_the_backlog_of_another() {
        let queue = FairQueue::new(1);
        let mut backlog: Vec<_> = (0..10).map(|_| create_waiter(&queue, 1)).collect();
        let slots: Vec<_> = backlog.iter_mut().filter_map(poll_waiter).collect();
        let mut newcomer = create_waiter(&queue, 2);
        assert!(poll_waiter(&mut newcomer).is_none());
        drop(slots);
        assert!(poll_waiter(&mut backlog[1]).is_none());
        assert!(poll_waiter(&mut newcomer).is_some());
        assert!(poll_waiter(&mut backlog[1]).is_some());
    }

    #[test]
    fn without_a_reserve_a_new_caller_gets_the_next_free_slot() {
        let queue = FairQueue::new(4).without_reserve();
        let mut backlog: Vec<_> = (0..10).map(|_| create_waiter(&queue, 1)).collect();
        let mut slots: Vec<_> = backlog.iter_mut().filter_map(poll_waiter).collect();
        let mut newcomer = create_waiter(&queue, 2);
        assert_eq!((slots.len(), poll_waiter(&mut newcomer).is_some()), (4, false));
        slots.pop();
        assert!(poll_waiter(&mut newcomer).is_some());
    }

    #[tokio::test]
    async fn spawned_task_keeps_its_caller() {
        let principal = Principal::Bank(BankId(7));
        let task =
            run_as_caller(principal, async { spawn_as_caller(async { CALLER.get() }).await });
        assert_eq!(task.await.unwrap(), principal);
    }

    #[test]
    fn cancelled_job_returns_its_slot() {
        let queue = FairQueue::new(1);
        let mut waiters: Vec<_> = (1..=3).map(|bank| create_waiter(&queue, bank)).collect();
        let slots: Vec<_> = waiters.iter_mut().filter_map(poll_waiter).collect();
        // One is cancelled before it is granted the slot, and one after.
        drop(waiters.remove(1));
        drop(slots);
        drop(waiters);
        assert!(poll_waiter(&mut create_waiter(&queue, 4)).is_some());
    }
}
