//! The load generator.
//!
//! A region's load is split over *shards*: independent Poisson processes whose sum is the load.
//! A shard is one thread that owns its timer, its connections and its record. It shares no lock or
//! queue with other shards or with the runner, so a backlog step cannot delay its requests.

mod finality;
mod pacer;
mod shard;
mod timer;

use std::sync::Arc;

use anyhow::{Context as _, Result};
use tokio::sync::{oneshot, watch};

use self::shard::{ShardRole, start_shard};
use crate::context::Context;
use crate::parallel::count_cores;
use crate::scenario::{Load, Rate};
use crate::session::Recording;

/// The request rate at which a shard's thread is about a fifth busy. A busier one adds its own
/// queueing delay to the tail.
const REQUESTS_PER_SECOND_PER_SHARD: f64 = 1500.0;
/// Their latency is no promise, so their threads may be busier.
const HISTORY_REQUESTS_PER_SECOND_PER_SHARD: f64 = 2500.0;
/// The cost of one batch item, relative to that of a request.
const ITEM_COST: f64 = 0.03;
const MAX_SHARDS_PER_REGION: usize = 8;

/// The running load of all regions. Dropping it stops the load.
pub struct LoadGenerator {
    /// By region. Closing a channel stops its shards.
    loads: Vec<watch::Sender<Load>>,
    /// The region and the eventual record of each shard.
    shards: Vec<(usize, oneshot::Receiver<Result<Recording>>)>,
}

impl LoadGenerator {
    /// `is_host_shared` says that the replicas run on this host, and divide its cores.
    pub fn start(context: &Arc<Context>, is_host_shared: bool) -> Result<Self> {
        let region_count = context.layout.get_region_count();
        let max_count = (count_cores() / (3 * region_count)).clamp(1, MAX_SHARDS_PER_REGION);
        let loads = context.scenario.list_loads()?;
        let live_count = loads.iter().map(count_needed_shards).max().unwrap_or(1);
        let history_rate = loads.iter().map(Load::get_history_request_rate).fold(0.0, f64::max);
        let history_count = (history_rate / HISTORY_REQUESTS_PER_SECOND_PER_SHARD).ceil() as usize;
        let shard_counts = [
            (ShardRole::Live, live_count.clamp(1, max_count)),
            (ShardRole::History, history_count.min(MAX_SHARDS_PER_REGION)),
        ];
        let mut generator = Self { loads: Vec::new(), shards: Vec::new() };
        for region in 0..region_count {
            let (sender, receiver) = watch::channel(context.scenario.load.clone());
            generator.loads.push(sender);
            for (role, count) in shard_counts {
                for index in 0..count {
                    let recording = start_shard(
                        context,
                        region,
                        role,
                        index,
                        count,
                        receiver.clone(),
                        is_host_shared,
                    )?;
                    generator.shards.push((region, recording));
                }
            }
        }
        Ok(generator)
    }

    pub fn get_load(&self, region: usize) -> Load {
        self.loads[region].borrow().clone()
    }

    pub fn set_load(&self, region: usize, load: Load) {
        self.loads[region].send_replace(load);
    }

    /// Stops the transfers of every region, and returns the previous loads. Reads go on.
    pub fn pause_transfers(&self) -> Vec<Load> {
        let pause_region = |sender: &watch::Sender<Load>| {
            let load = sender.borrow().clone();
            sender.send_replace(Load { transfers_per_second: Rate::OpenLoop(0.0), ..load })
        };
        self.loads.iter().map(pause_region).collect()
    }

    pub fn restore_loads(&self, loads: Vec<Load>) {
        loads.into_iter().enumerate().for_each(|(region, load)| self.set_load(region, load));
    }

    /// Stops new arrivals. Sampled transfers are still polled until they are final.
    pub fn stop_arrivals(&self) {
        (0..self.loads.len()).for_each(|region| self.set_load(region, Load::default()));
    }

    /// Waits for the requests in flight, and adds each region's record to `recordings`.
    pub async fn finish(&mut self, recordings: &mut [Recording]) -> Result<()> {
        self.loads.clear();
        while let Some((region, recording)) = self.shards.last_mut() {
            let (region, recording) = (*region, recording.await);
            self.shards.pop();
            recordings[region].merge(recording.context("a thread of the load panicked")??);
        }
        Ok(())
    }
}

fn count_needed_shards(load: &Load) -> usize {
    let Rate::OpenLoop(rate) = load.transfers_per_second else {
        return MAX_SHARDS_PER_REGION;
    };
    let read_rate =
        load.local_reads_per_second + load.remote_reads_per_second + load.status_reads_per_second;
    let cost = rate / load.batch_size as f64 + rate * ITEM_COST + read_rate;
    (cost / REQUESTS_PER_SECOND_PER_SHARD).ceil() as usize
}
