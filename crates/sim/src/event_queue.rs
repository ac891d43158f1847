//! Future events, ordered by time and then by insertion.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

pub(crate) struct EventQueue<T> {
    /// The time, the insertion number and the index in `slots` of each event.
    heap: BinaryHeap<Reverse<(u64, u64, usize)>>,
    slots: Vec<Option<T>>,
    free_indexes: Vec<usize>,
    push_count: u64,
}

impl<T> Default for EventQueue<T> {
    fn default() -> Self {
        Self { heap: BinaryHeap::new(), slots: Vec::new(), free_indexes: Vec::new(), push_count: 0 }
    }
}

impl<T> EventQueue<T> {
    pub fn push(&mut self, time_us: u64, event: T) {
        let index = self.free_indexes.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[index] = Some(event);
        self.push_count += 1;
        self.heap.push(Reverse((time_us, self.push_count, index)));
    }

    /// Removes the events that satisfy `is_selected`.
    pub fn remove_all(&mut self, is_selected: impl Fn(&T) -> bool) {
        self.heap.retain(|&Reverse((.., index))| {
            let is_removed = self.slots[index].take_if(|event| is_selected(event)).is_some();
            self.free_indexes.extend(is_removed.then_some(index));
            !is_removed
        });
    }

    /// Removes the earliest event, if its time is below `end_us`.
    pub fn pop_before(&mut self, end_us: u64) -> Option<(u64, T)> {
        self.heap.peek().filter(|Reverse((time_us, ..))| *time_us < end_us)?;
        let Reverse((time_us, _, index)) = self.heap.pop()?;
        self.free_indexes.push(index);
        Some((time_us, self.slots[index].take().expect("a queued index has an event")))
    }
}
