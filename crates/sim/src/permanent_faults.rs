//! Faults that outlast the safety phase, and the progress that is possible in spite of them.

use zledger_consensus::RecoveryState;
use zledger_types::RegionId;

use crate::coverage::Counter;
use crate::machine::Address;
use crate::world::World;

impl World {
    /// Retires a minority of each region, and may also cut or slow down links.
    pub fn begin_permanent_faults(&mut self) {
        self.genesis.region_ids().for_each(|region| self.retire_minority(region));
        let region = self.draw_region();
        let peer = self.draw_other_region(region);
        if peer == region {
            return;
        }
        let variant = self.random.draw_index(5);
        tracing::info!(variant, %region, %peer, "a permanent link fault begins");
        match variant {
            0 => {
                self.coverage.count(Counter::PermanentIsolation);
                self.isolate_region(region, u64::MAX);
            }
            1 | 2 => {
                self.coverage.count(Counter::PermanentCut);
                self.cut_link(region, peer, variant == 1, u64::MAX);
                self.coverage.count_if(
                    self.has_usable_detour(region, peer),
                    Counter::PermanentCutWithDetour,
                );
            }
            3 => {
                self.coverage.count(Counter::PermanentSlowLink);
                for (from, to) in [(region, peer), (peer, region)] {
                    let path = self.wan.get_path(from, to);
                    // The wave stays in its first, slow half period.
                    (path.hover_until_us, path.hover_period_us) = (u64::MAX, u64::MAX);
                }
            }
            _ => {}
        }
    }

    pub fn end_permanent_faults(&mut self) {
        tracing::info!("the permanent faults end");
        self.machines.0.iter_mut().flatten().for_each(|machine| machine.is_retired = false);
        self.wan.repair_paths();
    }

    pub fn list_live_addresses(&self) -> Vec<Address> {
        let mut addresses: Vec<_> =
            self.genesis.region_ids().flat_map(|region| self.list_voters(region)).collect();
        addresses.retain(|&address| !self.machines[address].is_retired);
        addresses
    }

    /// Returns the regions that reach a majority of regions, directly or through a relay. Unless
    /// they are all regions, that majority must not depend on one that may have lost a vote.
    pub fn list_connected_regions(&self) -> Vec<RegionId> {
        let regions = || self.genesis.region_ids();
        let is_reachable = |from, to| {
            regions().any(|relay| self.is_link_up(from, relay) && self.is_link_up(relay, to))
        };
        let has_majority = |&from: &_| {
            2 * regions().filter(|&to| is_reachable(from, to)).count() > regions().count()
        };
        let connected: Vec<_> = regions().filter(has_majority).collect();
        let voter_count =
            connected.iter().filter(|&&it| !self.checker.may_have_lost_vote(it)).count();
        let has_quorum =
            connected.len() == regions().count() || 2 * voter_count > regions().count();
        if has_quorum { connected } else { Vec::new() }
    }

    /// Kills as many random replicas as the others can do without.
    fn retire_minority(&mut self, region: RegionId) {
        self.update_recovery_state(region);
        let mut candidates = self.list_voters(region);
        let minority_count = (candidates.len() - 1) / 2;
        self.random.shuffle_items(&mut candidates);
        for address in candidates.into_iter().take(minority_count) {
            self.machines[address].is_retired = true;
            if self.is_tolerable(&[address], RecoveryState::Recovered) {
                tracing::info!(%address, "retired a replica");
                self.coverage.count(Counter::PermanentCrash);
                self.kill_process(address);
            } else {
                self.machines[address].is_retired = false;
            }
        }
    }
}
