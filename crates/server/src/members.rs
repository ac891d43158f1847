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
    Endpoints, Genesis, LATEST_HEIGHT, Member, MemberHistory, MemberSet, Membership, RegionId,
    SigningKey,
};
use zledger_wan::{PeerReplica, RegionDirectory, Wan};

use crate::authenticator::Authenticator;
use crate::ports::ServerPorts;
use crate::resolver::Resolver;
use crate::wan::UNRESOLVED_ADDRESS;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Bounds how long a read delays the next poll.
const READ_TIMEOUT: Duration = Duration::from_millis(500);
const KEY_RETRY_DELAY: Duration = Duration::from_secs(5);

/// Advertised addresses, by replica index.
pub(crate) type PeerAddresses = BTreeMap<u8, SocketAddr>;

/// Where the other replicas of this region are.
#[derive(Debug)]
pub(crate) struct PeerDirectory {
    membership: Arc<Membership>,
    /// The sets that are stored next to the keys. A replica that repairs its log has executed none.
    recorded_sets: Vec<MemberSet>,
    /// From the configuration file, by index. `None` for a name that has not resolved.
    configured: Vec<Option<SocketAddr>>,
    /// The replicas that have connected, and the address that each announced.
    announced: BTreeMap<u8, Option<SocketAddr>>,
    /// The last known announcements, also those that peers relayed and those from before a restart.
    /// Two replicas whose recorded addresses are both wrong cannot announce theirs to each other.
    learned: PeerAddresses,
}

impl PeerDirectory {
    pub fn new(config: &ServerConfig, membership: Membership) -> Self {
        let configured =
            config.peers.iter().map(|peer| peer.peer_address.get_socket_address()).collect();
        Self {
            membership: Arc::new(membership),
            recorded_sets: Vec::new(),
            configured,
            announced: BTreeMap::new(),
            learned: BTreeMap::new(),
        }
    }

    pub fn is_retired(&self, replica: u8) -> bool {
        self.membership.history.is_retired(self.membership.region, replica)
            || is_in_removed_majority(self.recorded_sets.iter(), replica)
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
        self.learned.extend(address.map(|it| (replica, it)));
        self.announced.insert(replica, address) != Some(address)
    }

    /// Returns the addresses that replicas announced to this process, as lines of `INDEX ADDRESS`.
    pub fn format_announcements(&self) -> String {
        let format_line =
            |(replica, address): (_, &Option<_>)| Some(format!("{replica} {}\n", (*address)?));
        self.announced.iter().filter_map(format_line).collect()
    }

    /// Takes a peer's [`Self::format_announcements`]. Returns whether the directory changed.
    pub fn record_relayed_announcements(&mut self, text: &str) -> bool {
        let entries = text.lines().filter_map(|line| {
            let (replica, address) = line.split_once(' ')?;
            Some((replica.parse::<u8>().ok()?, address.parse::<SocketAddr>().ok()?))
        });
        let previous = self.learned.clone();
        self.learned.extend(entries.filter(|(replica, _)| !self.announced.contains_key(replica)));
        self.learned != previous
    }

    /// Returns the address of `replica` if it is to be dialled. The one that it announces outranks
    /// the recorded one, which an operator may have corrected since.
    pub fn get_address(&self, replica: u8) -> Option<SocketAddr> {
        let sets = [self.membership.get_current(), self.membership.get_signing_set(LATEST_HEIGHT)];
        let member = sets
            .into_iter()
            .chain(self.recorded_sets.last())
            .find_map(|set| set.members.get(&replica));
        let announced = self.announced.get(&replica);
        if self.is_retired(replica) || (member.is_none() && announced.is_none()) {
            return None;
        }
        self.select_address(replica, member)
    }

    /// Returns the addresses of the replicas that can run a later epoch than that of `own_replica`:
    /// the members, and the removed replicas that were a majority. A removed replica probes none.
    pub fn list_probe_addresses(&self, own_replica: u8) -> PeerAddresses {
        let sets = self.recorded_sets.iter().chain(&self.membership.pending);
        let members = BTreeMap::from_iter(sets.flat_map(|set| &set.members));
        let is_probed = |replica: u8| {
            replica != own_replica
                && !self.is_retired(own_replica)
                && (!self.is_retired(replica)
                    || is_in_removed_majority(self.recorded_sets.iter(), replica))
        };
        (members.into_iter().filter(|it| is_probed(*it.0)))
            .filter_map(|(&it, member)| Some((it, self.select_address(it, Some(member))?)))
            .collect()
    }

    fn select_address(&self, replica: u8, member: Option<&Member>) -> Option<SocketAddr> {
        let (announced, learned) = (self.announced.get(&replica), self.learned.get(&replica));
        let recorded = || member?.endpoints.as_ref()?.peer_address.parse().ok();
        let configured = self.configured.get(usize::from(replica)).copied().flatten();
        configured.or_else(|| announced.copied().unwrap_or(learned.copied())).or_else(recorded)
    }
}

/// Returns whether `replica` and others that the last of `sets` lacks are a majority of an earlier
/// one. On old disks they elect a leader, which a member would follow until it has executed their
/// removal. Fewer cannot, and a rolled-back region needs them to record its alarm.
fn is_in_removed_majority<'a>(
    mut sets: impl DoubleEndedIterator<Item = &'a MemberSet>,
    replica: u8,
) -> bool {
    let Some(latest) = sets.next_back() else { return false };
    let is_removed = |replica: &u8| !latest.members.contains_key(replica);
    is_removed(&replica)
        && sets.any(|set| {
            set.members.contains_key(&replica)
                && set.list_voters().filter(is_removed).count() >= set.get_majority()
        })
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
        let learned = self.authenticator.get_peer_addresses();
        self.peers.send_modify(|directory| directory.learned = learned);
        self.apply_state(&self.get_state());
        runtime.spawn(self.run());
    }

    /// Polls, so that executing a block wakes nothing for it.
    async fn run(mut self) {
        let (mut applied, mut erase_at, mut applied_sets) = (None, None, None);
        let mut must_restart = false;
        loop {
            // The transports and the service may already have acted on those sets.
            must_restart |= self.authenticator.discard_lost_sets(&self.service.list_lost_sets());
            if must_restart
                && tokio::task::block_in_place(|| self.authenticator.save_record(&self.config))
                    .is_ok()
            {
                return self.service.request_restart("its epoch has given up member sets");
            }
            if self.drop_lost_sets().await {
                applied = None;
            }
            let (state, now) = (self.get_state(), tokio::time::Instant::now());
            let is_current =
                |applied: &(_, _)| Arc::ptr_eq(&applied.0, &state.0) && applied.1 == state.1;
            if self.resolver.take_change() || !applied.as_ref().is_some_and(is_current) {
                self.apply_state(&state);
                (applied, erase_at) = (Some(state), Some(now));
            }
            let sets = self.authenticator.get_announced_sets();
            if !applied_sets.replace(sets.clone()).is_some_and(|it| Arc::ptr_eq(&it, &sets)) {
                self.apply_announced_sets(&sets);
            }
            let learned = self.peers.borrow().learned.clone();
            if self.authenticator.set_peer_addresses(learned) {
                erase_at = Some(now);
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

    /// Drops the recorded sets that a restore of the region gave up while this host was down, and
    /// returns whether there were any. Elections would wait for their voters.
    async fn drop_lost_sets(&self) -> bool {
        let has_candidates = |it: &Membership| {
            self.authenticator.has_later_sets(it) && self.service.is_restored_since(it)
        };
        if !has_candidates(&self.service.get_membership()) || self.service.get_leader().is_none() {
            return false;
        }
        // A replica that only lags has those sets after a linearizable read.
        let read = tokio::time::timeout(READ_TIMEOUT, self.service.read_membership()).await;
        let Ok(Ok(membership)) = read else { return false };
        let is_lost = has_candidates(&membership);
        if is_lost {
            tracing::warn!("dropped the recorded member sets that the region's restore gave up");
            self.authenticator.discard_later_sets(&membership);
        }
        is_lost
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
        let recorded_sets = self.authenticator.list_recorded_sets();
        let configured =
            self.config.peers.iter().map(|peer| self.resolver.get_address(&peer.peer_address));
        self.peers.send_modify(|directory| {
            (directory.membership, directory.recorded_sets) = (membership.clone(), recorded_sets);
            directory.configured = configured.collect();
        });
        self.apply_announced_sets(&self.authenticator.get_announced_sets());
    }

    /// The chain gets another region's sets only from its leader, which may be listed in none of the
    /// executed ones. And the chain of a removed replica may never get its removal.
    fn apply_announced_sets(&self, history: &MemberHistory) {
        let membership = self.service.get_membership();
        let own_sets = history.get_chain(membership.region);
        if is_in_removed_majority(own_sets.iter().map(|it| &it.set), self.config.replica) {
            self.service.mark_removed();
        }
        for remote in &self.config.remote_regions {
            if let Some(region) = self.genesis.find_region(&remote.name) {
                let addresses: Vec<_> = (remote.wan_addresses.iter())
                    .map(|host| self.resolver.get_address(host).unwrap_or(UNRESOLVED_ADDRESS))
                    .collect();
                let histories = (&membership.history, history);
                let directory = build_directory(histories, (region, &remote.name), &addresses);
                self.wan.set_directory(region.0, directory);
            }
        }
    }
}

/// Lists the replicas that can lead `region`. A `configured` address overrides a recorded one.
///
/// A set that is only `announced` may be one that a restore gave up. It therefore retires only
/// replicas that could run a region of their own.
fn build_directory(
    (executed, announced): (&MemberHistory, &MemberHistory),
    (region, name): (RegionId, &str),
    configured: &[SocketAddr],
) -> RegionDirectory {
    let sets = announced.get_chain(region).iter().map(|it| &it.set);
    let is_retired = |replica| {
        executed.is_retired(region, replica) || is_in_removed_majority(sets.clone(), replica)
    };
    let members = [executed, announced].into_iter().flat_map(|it| &it.get_latest(region).members);
    let replicas = members.filter(|it| !is_retired(*it.0)).filter_map(|(&replica, member)| {
        let recorded = || member.endpoints.as_ref()?.wan_address.parse().ok();
        let address = configured.get(usize::from(replica)).copied().or_else(recorded)?;
        Some((
            replica,
            PeerReplica { address, server_name: get_replica_server_name(name, replica) },
        ))
    });
    let retired = (0..=u8::MAX).filter(|&replica| is_retired(replica));
    RegionDirectory { replicas: replicas.collect(), retired: retired.collect() }
}

#[cfg(test)]
mod tests {
    use zledger_state::rules::derive_successor;
    use zledger_types::encoding::Format;
    use zledger_types::{EndorsedMemberSet, MemberChange, Region, Signer};

    use super::*;

    #[test]
    fn removed_majority_is_refused_before_its_removal_is_executed() {
        let replica_keys =
            (0..3).map(|seed| (&SigningKey::from_bytes(&[seed; 32])).into()).collect();
        let genesis = Genesis::new(vec![Region { name: "sg".into(), banks: vec![], replica_keys }]);
        let membership = Arc::new(Membership::new(&genesis.unwrap(), RegionId(0)));
        let mut set = membership.get_current().clone();
        let (recorded_sets, configured, announced) =
            (vec![set.clone()], Vec::new(), BTreeMap::new());
        let mut directory = PeerDirectory {
            membership,
            recorded_sets,
            configured,
            announced,
            learned: BTreeMap::new(),
        };
        for (removed, expected) in [(0, [false; 4]), (1, [true, true, false, false])] {
            set.members.remove(&removed);
            directory.recorded_sets.push(set.clone());
            assert_eq!([0, 1, 2, 3].map(|replica| directory.is_retired(replica)), expected);
        }
    }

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
        let initial = history.clone();
        history.insert(&Arc::new(EndorsedMemberSet { set, signatures })).unwrap();

        for (configured, address) in [(&[old][..], recorded), (&[old, relay], relay)] {
            let replica = PeerReplica { address, server_name: "replica-1.sg.zledger".into() };
            let expected = RegionDirectory { replicas: [(1, replica)].into(), retired: [0].into() };
            for executed in [&history, &initial] {
                let actual = build_directory((executed, &history), (region, "sg"), configured);
                assert_eq!(actual, expected);
            }
        }
    }

    #[test]
    fn removal_of_a_minority_retires_it_only_once_it_is_executed() {
        let (keys, region) = ([0, 1, 2].map(|it| SigningKey::from_bytes(&[it; 32])), RegionId(0));
        let replica_keys = keys.iter().map(Into::into).collect();
        let genesis = Genesis::new(vec![Region { name: "sg".into(), banks: vec![], replica_keys }]);
        let initial = Membership::new(&genesis.unwrap(), region);
        let set = derive_successor(&initial, &MemberChange::Remove(2), 1).unwrap();
        let (ledger, mut announced) = (initial.history.ledger(), initial.history.clone());
        let signers = (0..).zip(keys).map(|(replica, key)| Signer { ledger, region, replica, key });
        let signatures = signers.map(|it| it.sign(set.compute_hash())).collect();
        announced.insert(&Arc::new(EndorsedMemberSet { set, signatures })).unwrap();

        let configured = ["10.0.0.1:1".parse().unwrap(); 3];
        for (executed, is_retired) in [(&initial.history, false), (&announced, true)] {
            let directory = build_directory((executed, &announced), (region, "sg"), &configured);
            assert_eq!(directory.retired.contains(&2), is_retired);
            assert_eq!(directory.replicas.contains_key(&2), !is_retired);
        }
    }
}
