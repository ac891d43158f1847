//! The adapter between the gateway and the QUIC transport.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tokio::runtime::Runtime;
use tokio::sync::mpsc::UnboundedSender;
use zledger_config::{ServerConfig, get_replica_server_name, identify_replica};
use zledger_replica::{GatewayInput, WanCommand, WanInput};
use zledger_types::service::DetourPolicy;
use zledger_types::{Genesis, Listing, PriorityClass, ProtocolVersion, RegionId, Signer};
use zledger_wan::{Authenticate, MemberStatus, PeerRegion, PeerReplica, Wan, WanConfig, WanEvent};

use crate::authenticator::Authenticator;
use crate::queue::Queued;
use crate::scheduling::ThreadClass;

/// The address of a name that has not resolved. QUIC refuses to dial it, and a detour ignores it.
pub(crate) const UNRESOLVED_ADDRESS: SocketAddr =
    SocketAddr::new(IpAddr::V4(Ipv4Addr::UNSPECIFIED), 0);

/// Returns a runtime with a thread for every two links, up to `worker_threads`. One thread carries
/// a drain, and a second mostly wakes the first. See `journal/leader-cost.md`.
pub(crate) fn create_runtime(config: &ServerConfig) -> std::io::Result<Runtime> {
    let class = if config.shared_host { ThreadClass::Background } else { ThreadClass::Bulk };
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(
            config.remote_regions.len().div_ceil(2).clamp(1, config.get_worker_threads()),
        )
        .thread_name("wan")
        .on_thread_start(move || class.enter())
        .enable_all()
        .build()
}

/// Starts the transport on the current runtime. It stays inactive until the replica leads.
pub(crate) fn start(
    config: &ServerConfig,
    genesis: &Arc<Genesis>,
    signer: &Signer,
    authenticator: Arc<Authenticator>,
    gateway: UnboundedSender<Queued<GatewayInput>>,
) -> anyhow::Result<Wan> {
    let peers = config.remote_regions.iter().map(|remote| {
        let name = &remote.name;
        let region =
            genesis.find_region(name).with_context(|| format!("unknown region {name:?}"))?;
        let replicas = (0..).zip(&remote.wan_addresses).map(|(index, host)| PeerReplica {
            address: host.get_socket_address().unwrap_or(UNRESOLVED_ADDRESS),
            server_name: get_replica_server_name(name, index),
        });
        Ok(PeerRegion {
            region: region.0,
            bandwidth_mbit: remote.bandwidth_mbit,
            replicas: replicas.collect(),
        })
    });
    let trust_root = genesis.clone();
    let wan_config = WanConfig {
        listen: config.wan_address,
        region: signer.region.0,
        replica: signer.replica,
        authenticator: Some(authenticator),
        min_version: ProtocolVersion::MIN_PEER.0,
        max_version: ProtocolVersion::LATEST.0,
        peers: peers.collect::<anyhow::Result<_>>()?,
        client_tls: config.load_client_tls()?,
        server_tls: config.load_server_tls()?,
        identify: Arc::new(move |certificate| identify_replica(&trust_root, certificate)),
    };
    Ok(Wan::start(wan_config, move |event| {
        let (region, input) = match event {
            WanEvent::Connected { region } => (region, WanInput::Connected),
            WanEvent::RetiredConnected { region } => (region, WanInput::RetiredConnected),
            WanEvent::DetourConnected { region, via } => {
                (region, WanInput::DetourConnected(RegionId(via)))
            }
            WanEvent::DetourReply { region, via, round_trip } => {
                (region, WanInput::DetourReply(RegionId(via), round_trip))
            }
            WanEvent::Disconnected { region } => (region, WanInput::Disconnected),
            WanEvent::Message { region, payload, .. } => (region, WanInput::Message(payload)),
            WanEvent::ProbeReply { region, round_trip } => {
                (region, WanInput::ProbeReply(round_trip))
            }
        };
        // The transport bounds the payloads that are not yet dropped.
        _ = gateway.send(Queued::new(GatewayInput::Wan(RegionId(region), input), None));
    })?)
}

impl Authenticate for Authenticator {
    fn create_proof(&self) -> Vec<u8> {
        Self::create_proof(self, None)
    }

    fn create_announcement(&self, region: u8) -> Vec<u8> {
        Self::create_proof(self, Some(RegionId(region)))
    }

    fn handle_announcement(&self, proof: &[u8]) {
        self.add_announced_sets(proof);
    }

    fn get_remaining_validity(&self, certificate: &[u8]) -> Duration {
        zledger_config::compute_remaining_validity(certificate)
    }

    fn check_proof(
        &self,
        (region, replica): (u8, u8),
        certificate: &[u8],
        proof: &[u8],
    ) -> MemberStatus {
        match self.find_listing((RegionId(region), replica), certificate, proof) {
            Listing::Current => MemberStatus::Current,
            Listing::Retired => MemberStatus::Retired,
            Listing::Unlisted => MemberStatus::Unlisted,
        }
    }
}

pub(crate) fn execute_command(wan: &Wan, command: WanCommand) {
    match command {
        WanCommand::Activate(term) => wan.activate(term),
        WanCommand::Deactivate => wan.deactivate(),
        WanCommand::SetDetour(region, policy) => {
            let policy = match policy {
                DetourPolicy::Forbidden => zledger_wan::DetourPolicy::Forbidden,
                DetourPolicy::Accept => zledger_wan::DetourPolicy::Accept,
                DetourPolicy::Probe => zledger_wan::DetourPolicy::Probe,
                DetourPolicy::Use(via) => zledger_wan::DetourPolicy::Use(via.0),
            };
            wan.set_detour_policy(region.0, policy);
        }
        WanCommand::Send(region, priority_class, payload) => {
            let priority_class = match priority_class {
                PriorityClass::Control => zledger_wan::PriorityClass::Control,
                PriorityClass::Bulk => zledger_wan::PriorityClass::Bulk,
                PriorityClass::Background => zledger_wan::PriorityClass::Background,
            };
            wan.send(region.0, priority_class, ProtocolVersion::of_encoding(&payload).0, payload);
        }
    }
}
