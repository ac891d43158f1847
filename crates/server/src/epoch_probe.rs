//! Asks the region's present and former members for their epoch.
//!
//! A recovery can give up a member set whose majority still has its disks. Those hosts may have
//! removed every replica of the new epoch, and be unknown to all of them, so that no ordinary
//! connection exists. A probe is a connection of its own, which any replica's certificate may open.
//! The acceptor writes its [`ReplicaProof`](zledger_types::ReplicaProof) and, if it has started an
//! epoch, a frame with a byte for each flag of its [`EpochNotice`], and one with the record.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;
use zledger_config::{ServerConfig, get_replica_server_name};
use zledger_replica::epoch::{EpochNotice, EpochRecord};
use zledger_replica::{ConsensusInput, Ports};
use zledger_types::encoding::Format;
use zledger_types::{Listing, MemberSet, RegionId};

use crate::authenticator::Authenticator;
use crate::members::PeerDirectory;
use crate::peers::{read_certificate, read_frame, write_frame};
use crate::ports::ServerPorts;

/// Release 0.4 refuses the handshake, which counts as no answer.
pub(crate) const PROBE_ALPN_NAME: &[u8] = b"zledger-epoch/1";
/// A host that does not answer within this time counts as unreachable.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const PROBE_INTERVAL: Duration = Duration::from_secs(2);

/// One replica's answer to a probe.
struct ProbeReply {
    /// Whether the latest member set lists the key that it has proven.
    is_current: bool,
    notice: EpochNotice,
}

pub(crate) struct EpochProber {
    region: RegionId,
    region_name: String,
    own_replica: u8,
    connector: TlsConnector,
    authenticator: Arc<Authenticator>,
    directory: watch::Receiver<PeerDirectory>,
}

impl EpochProber {
    pub fn new(
        config: &ServerConfig,
        region: RegionId,
        directory: watch::Receiver<PeerDirectory>,
        authenticator: Arc<Authenticator>,
    ) -> anyhow::Result<Self> {
        let mut tls = config.load_client_tls()?;
        tls.alpn_protocols = vec![PROBE_ALPN_NAME.to_vec()];
        Ok(Self {
            region,
            region_name: config.region.clone(),
            own_replica: config.replica,
            connector: TlsConnector::from(Arc::new(tls)),
            authenticator,
            directory,
        })
    }

    /// Probes at once, and then periodically if the members have ever changed, because a partition
    /// can end at any time.
    pub async fn run(self, ports: ServerPorts) {
        ports.send(ConsensusInput::EpochProbe(self.probe_members().await));
        loop {
            sleep(PROBE_INTERVAL).await;
            if self.authenticator.list_recorded_sets().len() > 1 {
                ports.send(ConsensusInput::EpochProbe(self.probe_members().await));
            }
        }
    }

    async fn probe_members(&self) -> Vec<EpochNotice> {
        let addresses = self.directory.borrow().list_probe_addresses(self.own_replica);
        let probes = addresses.into_iter().map(async |(replica, address)| {
            let result = timeout(PROBE_TIMEOUT, self.probe_replica(replica, address)).await;
            Some((replica, result.ok()?.ok()?))
        });
        let replies = join_all(probes).await.into_iter().flatten().collect();
        select_notices(&replies, &self.authenticator.list_recorded_sets())
    }

    /// Fails if `replica` is unreachable, is in epoch 0, or proves no key that was ever listed.
    async fn probe_replica(&self, replica: u8, address: SocketAddr) -> anyhow::Result<ProbeReply> {
        let server_name = get_replica_server_name(&self.region_name, replica).try_into()?;
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        let mut stream = self.connector.connect(server_name, stream).await?;
        let mut frames: [Vec<u8>; 3] = Default::default();
        for frame in &mut frames {
            read_frame(&mut stream, frame).await?;
        }
        let [proof, flags, record] = frames;
        let [is_open, has_leader] = <[u8; 2]>::try_from(&flags[..])?.map(|flag| flag == 1);
        let certificate = read_certificate(stream.get_ref().1)?;
        let listing = self.authenticator.find_listing((self.region, replica), &certificate, &proof);
        anyhow::ensure!(listing != Listing::Unlisted, "replica {replica} has no listed key");
        Ok(ProbeReply {
            is_current: listing == Listing::Current && !self.directory.borrow().is_retired(replica),
            notice: EpochNotice { record: EpochRecord::decode(&record)?, is_open, has_leader },
        })
    }
}

/// Returns the notices that may stop this replica. One retired key must not suffice for that, so
/// those count only as a majority of one of `sets`, which could run a region of its own anyway.
fn select_notices(replies: &BTreeMap<u8, ProbeReply>, sets: &[MemberSet]) -> Vec<EpochNotice> {
    let is_trusted = |reply: &&ProbeReply| {
        let id = reply.notice.record.start.id;
        let is_in_epoch =
            |voter: &u8| replies.get(voter).is_some_and(|it| it.notice.record.start.id == id);
        let has_majority =
            |set: &MemberSet| set.list_voters().filter(is_in_epoch).count() >= set.get_majority();
        reply.is_current || sets.iter().any(has_majority)
    };
    replies.values().filter(is_trusted).map(|reply| reply.notice.clone()).collect()
}

/// Writes the acceptor's side of a probe to `stream`.
pub(crate) async fn answer_probe(
    stream: &mut (impl AsyncWrite + Unpin),
    authenticator: &Authenticator,
    notice: Option<EpochNotice>,
) -> io::Result<()> {
    if let Some(EpochNotice { record, is_open, has_leader }) = notice {
        let flags = vec![is_open.into(), has_leader.into()];
        for frame in [authenticator.create_proof(None), flags, record.encode()] {
            write_frame(stream, &frame).await?;
        }
    }
    stream.shutdown().await
}

#[cfg(test)]
mod tests {
    use zledger_types::{Genesis, Membership, Region, SigningKey};

    use super::*;

    #[test]
    fn retired_replicas_count_only_as_a_majority_of_one_epoch() {
        let replica_keys =
            (0..3).map(|seed| (&SigningKey::from_bytes(&[seed; 32])).into()).collect();
        let genesis = Genesis::new(vec![Region { name: "sg".into(), banks: vec![], replica_keys }]);
        let sets = [Membership::new(&genesis.unwrap(), RegionId(0)).get_current().clone()];
        let create_reply = |&(replica, is_current, id): &(u8, bool, u64)| {
            let mut record = EpochRecord::default();
            record.start.id = id;
            (
                replica,
                ProbeReply {
                    is_current,
                    notice: EpochNotice { record, is_open: true, has_leader: true },
                },
            )
        };
        for (replies, expected_count) in [
            (&[(0, true, 7)][..], 1),
            (&[(0, false, 7)], 0),
            (&[(0, false, 7), (1, false, 8)], 0),
            (&[(0, false, 7), (5, false, 7)], 0),
            (&[(0, false, 7), (1, false, 7)], 2),
        ] {
            let notices = select_notices(&replies.iter().map(create_reply).collect(), &sets);
            assert_eq!(notices.len(), expected_count, "{replies:?}");
        }
    }
}
