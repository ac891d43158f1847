//! The emulated links between regions, addressed by region name.

use std::net::SocketAddr;

use anyhow::{Context, Result, ensure};
use zledger_config::RemoteRegionConfig;

use crate::options::{LinkOptions, Topology, get_default_link_conditions};
use crate::ports::{PortRange, get_loopback_address};
use crate::relay::{DirectionStatistics, LinkConditions, Relay, Route};
use crate::status::LinkStatus;

/// The bandwidth that replicas are configured with when the relay imposes no limit.
const UNLIMITED_BANDWIDTH_MBIT: u32 = 10_000;
const RELAY_SEED: u64 = 1;

/// A relay with one route from each region to each replica of every other region.
pub(crate) struct Links {
    topology: Topology,
    relay: Relay,
}

impl Links {
    pub(crate) fn start(
        topology: &Topology,
        ports: &PortRange,
        overrides: &[LinkOptions],
    ) -> Result<Self> {
        let routes = list_directions(topology).flat_map(|(source_region, destination_region)| {
            (0..topology.count_hosts()).map(move |replica| Route {
                source_region,
                destination_region,
                listen: get_loopback_address(0),
                target: ports.get_internal_address(destination_region, replica),
            })
        });
        let relay =
            Relay::start(routes.collect(), RELAY_SEED).context("cannot start the WAN relay")?;
        let links = Self { topology: topology.clone(), relay };
        for (first, second) in list_directions(topology) {
            let conditions =
                get_default_link_conditions(links.get_name(first), links.get_name(second));
            links.relay.set_conditions(first, second, conditions)?;
        }
        for link in overrides {
            links.set_conditions(&link.between, link.conditions)?;
        }
        Ok(links)
    }

    /// Returns the configuration with which the replicas of region `source` use the relay.
    pub(crate) fn list_remote_regions(&self, source: u8, detour: bool) -> Vec<RemoteRegionConfig> {
        let build_config = |(_, destination)| RemoteRegionConfig {
            name: self.get_name(destination).to_owned(),
            bandwidth_mbit: match self.relay.get_conditions(source, destination).bandwidth_mbit {
                0.0 => UNLIMITED_BANDWIDTH_MBIT,
                bandwidth_mbit => bandwidth_mbit.ceil() as u32,
            },
            detour,
            wan_addresses: self
                .list_relay_addresses(source, destination)
                .into_iter()
                .map(Into::into)
                .collect(),
        };
        list_directions(&self.topology)
            .filter(|direction| direction.0 == source)
            .map(build_config)
            .collect()
    }

    pub(crate) fn get_conditions(&self, between: &[String; 2]) -> Result<LinkConditions> {
        let (first, second) = self.find_direction(between)?;
        Ok(self.relay.get_conditions(first, second))
    }

    pub(crate) fn set_conditions(
        &self,
        between: &[String; 2],
        conditions: LinkConditions,
    ) -> Result<()> {
        let (first, second) = self.find_direction(between)?;
        Ok(self.relay.set_conditions(first, second, conditions)?)
    }

    pub(crate) fn set_cut(
        &self,
        between: Option<&[String; 2]>,
        one_way: bool,
        is_cut: bool,
    ) -> Result<()> {
        let directions = match between.map(|between| self.find_direction(between)).transpose()? {
            Some(direction) if one_way => vec![direction],
            Some((first, second)) => vec![(first, second), (second, first)],
            None => {
                ensure!(!one_way, "one_way requires two regions");
                list_directions(&self.topology).collect()
            }
        };
        for (source, destination) in directions {
            self.relay.set_cut(source, destination, is_cut);
        }
        Ok(())
    }

    pub(crate) fn get_status(&self) -> Vec<LinkStatus> {
        let build_status = |statistics: DirectionStatistics| {
            let (source, destination) = (statistics.source_region, statistics.destination_region);
            LinkStatus {
                source: self.get_name(source).to_owned(),
                destination: self.get_name(destination).to_owned(),
                is_cut: self.relay.is_cut(source, destination),
                conditions: self.relay.get_conditions(source, destination),
                statistics,
            }
        };
        self.relay.get_statistics().into_iter().map(build_status).collect()
    }

    fn list_relay_addresses(&self, source: u8, destination: u8) -> Vec<SocketAddr> {
        let is_match = |route: &&Route| {
            (route.source_region, route.destination_region) == (source, destination)
        };
        self.relay.get_routes().iter().filter(is_match).map(|route| route.listen).collect()
    }

    fn find_direction(&self, [first, second]: &[String; 2]) -> Result<(u8, u8)> {
        ensure!(first != second, "a link joins two different regions, but both are {first:?}");
        Ok((self.topology.find_region(first)?, self.topology.find_region(second)?))
    }

    fn get_name(&self, region: u8) -> &str {
        &self.topology.regions[usize::from(region)]
    }
}

/// Returns every ordered pair of different regions.
fn list_directions(topology: &Topology) -> impl Iterator<Item = (u8, u8)> + use<> {
    let count = topology.regions.len() as u8;
    (0..count).flat_map(move |source| {
        (0..count).filter(move |&other| other != source).map(move |other| (source, other))
    })
}
