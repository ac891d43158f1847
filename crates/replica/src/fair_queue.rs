//! A bounded queue that no client can monopolize, in capacity or in service.
//!
//! [`fits_fair_share`] admits the items. They leave by start-time fair queueing (Goyal, Vin and
//! Cheng, 1996): backlogged clients are served equal weights, and an item of an idle client waits
//! for at most one item of each other client.

use std::collections::BTreeMap;

use zledger_flow_control::fits_fair_share;

#[derive(Default)]
struct Share {
    weight: usize,
    /// The virtual time at which the client's last item ends. It outlives the item, so that a
    /// client with one heavy item at a time gets no more than its share.
    finish_time: u64,
}

pub(crate) struct FairQueue<Client, T> {
    capacity: usize,
    /// By virtual start time, then by arrival.
    items: BTreeMap<(u64, u64), (Client, T, usize)>,
    shares: BTreeMap<Client, Share>,
    weight: usize,
    /// The start time of the last item that left.
    virtual_time: u64,
    arrival_count: u64,
}

impl<Client: Copy + Ord, T> FairQueue<Client, T> {
    /// The weight never exceeds `capacity` by more than one item for each client.
    pub fn new(capacity: usize) -> Self {
        let (items, shares) = Default::default();
        Self { capacity, items, shares, weight: 0, virtual_time: 0, arrival_count: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    /// Returns `item` as the error if `client` would hold more than is free.
    pub fn push(&mut self, client: Client, item: T, weight: usize) -> Result<(), T> {
        let (share, weight) = (self.shares.entry(client).or_default(), weight.max(1));
        let free = self.capacity.saturating_sub(self.weight);
        if !fits_fair_share(share.weight as u64, weight as u64, free as u64) {
            return Err(item);
        }
        let start_time = share.finish_time.max(self.virtual_time);
        *share = Share { weight: share.weight + weight, finish_time: start_time + weight as u64 };
        self.items.insert((start_time, self.arrival_count), (client, item, weight));
        self.weight += weight;
        self.arrival_count += 1;
        Ok(())
    }

    pub fn pop(&mut self) -> Option<T> {
        let ((start_time, _), (client, item, weight)) = self.items.pop_first()?;
        self.virtual_time = start_time;
        self.weight -= weight;
        self.shares.entry(client).and_modify(|share| share.weight -= weight);
        Some(item)
    }

    /// Removes items until their weight reaches `limit`.
    pub fn take(&mut self, limit: usize) -> Vec<T> {
        let remaining = self.weight.saturating_sub(limit);
        std::iter::from_fn(|| (self.weight > remaining).then(|| self.pop()).flatten()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fill_share(queue: &mut FairQueue<u8, u8>, client: u8, weight: usize) -> usize {
        std::iter::from_fn(|| queue.push(client, client, weight).ok()).count()
    }

    #[test]
    fn greedy_client_leaves_half_of_what_is_free() {
        let mut queue = FairQueue::new(1000);
        assert_eq!([0, 1].map(|client| fill_share(&mut queue, client, 1)), [500, 250]);
        assert_eq!(fill_share(&mut queue, 2, 5000), 1);
        assert_eq!(queue.take(usize::MAX).len(), 751);
        assert_eq!(fill_share(&mut queue, 1, 1), 500);
    }

    #[test]
    fn idle_client_overtakes_a_backlog() {
        let mut queue = FairQueue::new(1000);
        fill_share(&mut queue, 0, 10);
        assert_eq!(queue.take(25), [0, 0, 0]);
        queue.push(1, 1, 10).unwrap();
        assert_eq!(queue.pop(), Some(1));
    }

    #[test]
    fn client_with_one_heavy_item_at_a_time_gets_an_equal_weight() {
        let (mut queue, weights, mut served) = (FairQueue::new(1000), [1, 100], [0_usize; 2]);
        fill_share(&mut queue, 0, weights[0]);
        queue.push(1, 1, weights[1]).unwrap();
        for _ in 0..10_000 {
            let client = queue.pop().unwrap();
            served[usize::from(client)] += weights[usize::from(client)];
            queue.push(client, client, weights[usize::from(client)]).ok();
            assert!(served[0].abs_diff(served[1]) <= weights[1], "{served:?}");
        }
    }
}
