//! Makes the transports and the key file follow the member sets that the replica has executed.
//!
//! A replica that lags, or was wiped, must accept the newer leader that updates it. So a port does
//! not require a known member: it requires a proof, which the [`Authenticator`] checks.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use zledger_config::{ServerConfig, get_replica_server_name};
use zledger_replica::{KeyStore, Service};
use zledger_types::{
    Endpoints, Genesis, LATEST_HEIGHT, MemberHistory, MemberSet, Membership, RegionId, SigningKey,
};
use zledger_wan::{PeerReplica, RegionDirectory, Wan};

use crate::authenticator::Authenticator;
use crate::ports::ServerPorts;
use crate::resolver::Resolver;
use crate::wan::UNRESOLVED_ADDRESS;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const KEY_RETRY_DELAY: Duration = Duration::from_secs(5);

/// Where the other replicas of this region are.
#[derive(Debug)]
pub(crate) struct PeerDirectory {
    membership: Arc<Membership>,
    /// From the configuration file, by index. `None` for a name that has not resolved.
    configured: Vec<Option<SocketAddr>>,
    /// The replicas that have connected, and the address that each announced.
    announced: BTreeMap<u8, Option<SocketAddr>>,
}

impl PeerDirectory {
    pub fn new(config: &ServerConfig, membership: Membership) -> Self {
        let configured =
            config.peers.iter().map(|peer| peer.peer_address.get_socket_address()).collect();
        Self { membership: Arc::new(membership), configured, announced: BTreeMap::new() }
    }

    pub fn is_retired(&self, replica: u8) -> bool {
        self.membership.history.is_retired(self.membership.region, replica)
    }

    pub fn check_not_retired(&self, replica: u8) -> io::Result<()> {
        match self.is_retired(replica) {
            true => Err(io::Error::other(format!("replica {replica} was removed from the region"))),
            false => Ok(()),
        }
    }

    /// Like [`Self::is_retired`], but also before the endorsement, which a removed replica may
    /// never receive.
    pub fn is_removed(&self, replica: u8) -> bool {
        let lacks_replica = |set: &MemberSet| !set.members.contains_key(&replica);
        let is_leaving = self.membership.pending.as_ref().is_some_and(lacks_replica);
        self.is_retired(replica) || (is_leaving && !lacks_replica(self.membership.get_current()))
    }

    /// Returns whether the directory changed.
    pub fn record_announcement(&mut self, replica: u8, address: Option<SocketAddr>) -> bool {
        self.announced.insert(replica, address) != Some(address)
    }

    /// Returns the address of `replica` if it is to be dialled.
    pub fn get_address(&self, replica: u8) -> Option<SocketAddr> {
        let sets = [self.membership.get_current(), self.membership.get_signing_set(LATEST_HEIGHT)];
        let member = sets.into_iter().find_map(|set| set.members.get(&replica));
        let announced = self.announced.get(&replica);
        if self.is_retired(replica) || (member.is_none() && announced.is_none()) {
            return None;
        }
        let recorded = || member?.endpoints.as_ref()?.peer_address.parse().ok();
        let configured = self.configured.get(usize::from(replica)).copied().flatten();
        configured.or_else(recorded).or_else(|| *announced?)
    }
}

/// The signing key file.
pub(crate) struct KeyFile {
    path: PathBuf,
    endpoints: Option<Endpoints>,
    authenticator: Arc<Authenticator>,
}

impl KeyFile {
    pub fn new(config: &ServerConfig, authenticator: Arc<Authenticator>) -> Self {
        Self {
            path: config.signing_key.clone(),
            endpoints: config.advertise.clone(),
            authenticator,
        }
    }
}

impl KeyStore for KeyFile {
    fn load_keys(&self) -> io::Result<Vec<SigningKey>> {
        zledger_config::load_signing_keys(&self.path).map_err(io::Error::other)
    }

    fn save_keys(&self, keys: &[SigningKey]) -> io::Result<()> {
        zledger_config::save_signing_keys(&self.path, keys).map_err(io::Error::other)?;
        self.authenticator.set_keys(keys);
        Ok(())
    }

    fn generate_key(&self) -> SigningKey {
        zledger_config::generate_signing_key()
    }

    fn get_endpoints(&self) -> Option<Endpoints> {
        self.endpoints.clone()
    }
}

/// What follows the member sets and the addresses of DNS names.
pub(crate) struct MemberFollower {
    pub config: ServerConfig,
    pub genesis: Arc<Genesis>,
    pub service: Service<ServerPorts>,
    pub peers: watch::Sender<PeerDirectory>,
    pub wan: Wan,
    pub authenticator: Arc<Authenticator>,
    pub resolver: Resolver,
}

impl MemberFollower {
    /// Applies the sets that were loaded before any port opens, and later ones as they come.
    pub fn start(self, runtime: &tokio::runtime::Runtime) {
        self.apply_state(&self.get_state());
        runtime.spawn(self.run());
    }

    /// Polls, so that executing a block wakes nothing for it.
    async fn run(mut self) {
        let (mut applied, mut erase_at) = (None, None);
        loop {
            let (state, now) = (self.get_state(), tokio::time::Instant::now());
            let is_current =
                |applied: &(_, _)| Arc::ptr_eq(&applied.0, &state.0) && applied.1 == state.1;
            if self.resolver.take_change() || !applied.as_ref().is_some_and(is_current) {
                self.apply_state(&state);
                (applied, erase_at) = (Some(state), Some(now));
            }
            if erase_at.take_if(|time| *time <= now).is_some()
                && let Err(error) = tokio::task::block_in_place(|| self.update_files())
            {
                tracing::warn!("cannot record the member sets or erase a retired key: {error:#}");
                erase_at = Some(now + KEY_RETRY_DELAY);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns the executed member sets, and whether the listing is enforced.
    fn get_state(&self) -> (Arc<Membership>, bool) {
        (self.service.get_membership(), self.service.get_administration().is_listing_enforced())
    }

    fn update_files(&self) -> anyhow::Result<()> {
        self.authenticator.save_record(&self.config)?;
        Ok(self.service.erase_retired_keys()?)
    }

    /// Each update of a transport makes it check the proofs of its connections again.
    fn apply_state(&self, (membership, is_enforced): &(Arc<Membership>, bool)) {
        self.authenticator.apply_state(membership.clone(), *is_enforced);
        let configured =
            self.config.peers.iter().map(|peer| self.resolver.get_address(&peer.peer_address));
        self.peers.send_modify(|directory| {
            directory.membership = membership.clone();
            directory.configured = configured.collect();
        });
        for remote in &self.config.remote_regions {
            if let Some(region) = self.genesis.find_region(&remote.name) {
                let addresses: Vec<_> = (remote.wan_addresses.iter())
                    .map(|host| self.resolver.get_address(host).unwrap_or(UNRESOLVED_ADDRESS))
                    .collect();
                let directory =
                    build_directory(&membership.history, (region, &remote.name), &addresses);
                self.wan.set_directory(region.0, directory);
            }
        }
    }
}

/// Lists the replicas that can lead `region`. A `configured` address overrides a recorded one.
fn build_directory(
    history: &MemberHistory,
    (region, name): (RegionId, &str),
    configured: &[SocketAddr],
) -> RegionDirectory {
    let MemberSet { members, .. } = history.get_latest(region);
    let replicas = members.iter().filter_map(|(&replica, member)| {
        let recorded = || member.endpoints.as_ref()?.wan_address.parse().ok();
        let address = configured.get(usize::from(replica)).copied().or_else(recorded)?;
        Some((
            replica,
            PeerReplica { address, server_name: get_replica_server_name(name, replica) },
        ))
    });
    let retired = (0..=u8::MAX).filter(|&replica| history.is_retired(region, replica));
    RegionDirectory { replicas: replicas.collect(), retired: retired.collect() }
}

#[cfg(test)]
mod tests {
    use zledger_types::encoding::Format;
    use zledger_types::{EndorsedMemberSet, Member, Region, Signer};

    use super::*;

    #[test]
    fn directory_has_the_recorded_address_of_a_replacement_and_retires_its_predecessor() {
        let (key, region) = (SigningKey::from_bytes(&[1; 32]), RegionId(0));
        let replica_keys = vec![(&key).into()];
        let genesis = Genesis::new(vec![Region { name: "sg".into(), banks: vec![], replica_keys }]);
        let mut history = MemberHistory::clone(&genesis.unwrap().get_member_history());
        let [old, recorded, relay] = ["10.0.0.1:1", "10.0.0.2:1", "10.0.0.3:1"]
            .map(|text| text.parse::<SocketAddr>().unwrap());
        let (wan_address, peer_address, api_url) = (recorded.to_string(), "".into(), "".into());
        let endpoints = Some(Endpoints { peer_address, wan_address, api_url });
        let members = [(1, Member { key: (&key).into(), is_voter: true, endpoints })].into();
        let set = MemberSet { number: 1, height: 1, members, ..history.get_latest(region).clone() };
        let signer = Signer { ledger: history.ledger(), region, replica: 0, key };
        let signatures = vec![signer.sign(set.compute_hash())];
        history.insert(&Arc::new(EndorsedMemberSet { set, signatures })).unwrap();

        for (configured, address) in [(&[old][..], recorded), (&[old, relay], relay)] {
            let replica = PeerReplica { address, server_name: "replica-1.sg.zledger".into() };
            let expected = RegionDirectory { replicas: [(1, replica)].into(), retired: [0].into() };
            assert_eq!(build_directory(&history, (region, "sg"), configured), expected);
        }
    }
}
