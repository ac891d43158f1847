//! TCP proxies between the replicas of a region, which can isolate a replica from its peers.
//!
//! There is one listener for each ordered pair of replicas, so the listener identifies both ends
//! of a connection. An isolated connection stalls instead of closing, as in a real partition: a
//! closed connection would tell the peers at once that the replica is gone.

use std::net::SocketAddr;

use anyhow::{Context, Result};
use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::ports::{get_loopback_address, retry_accept};
use crate::status::Isolation;

const BUFFER_BYTES: usize = 64 << 10;

/// The isolation of every replica of the cluster, by index.
type IsolationTable = Vec<Option<Isolation>>;

/// The proxies of a cluster. They run until their runtime stops.
pub(crate) struct PeerProxies {
    isolations: watch::Sender<IsolationTable>,
}

impl PeerProxies {
    pub(crate) fn new(replica_count: usize) -> Self {
        Self { isolations: watch::Sender::new(vec![None; replica_count]) }
    }

    /// Starts a proxy through which replica `dialer` reaches replica `target`, which listens on
    /// `target_address`, and returns the proxy's address.
    pub(crate) async fn add_route(
        &self,
        dialer: usize,
        target: usize,
        target_address: SocketAddr,
    ) -> Result<SocketAddr> {
        let listener = TcpListener::bind(get_loopback_address(0))
            .await
            .context("cannot start a peer proxy")?;
        let address = listener.local_addr()?;
        let outbound =
            Direction { isolations: self.isolations.subscribe(), sender: dialer, receiver: target };
        tokio::spawn(async move {
            loop {
                let stream = retry_accept(|| listener.accept()).await.0;
                tokio::spawn(proxy_connection(stream, target_address, outbound.clone()));
            }
        });
        Ok(address)
    }

    pub(crate) fn get_isolation(&self, replica: usize) -> Option<Isolation> {
        self.isolations.borrow()[replica]
    }

    pub(crate) fn set_isolation(&self, replica: usize, isolation: Option<Isolation>) {
        self.isolations.send_modify(|table| table[replica] = isolation);
    }
}

/// The traffic from one replica to another.
#[derive(Clone)]
struct Direction {
    isolations: watch::Receiver<IsolationTable>,
    sender: usize,
    receiver: usize,
}

impl Direction {
    fn to_reversed(&self) -> Self {
        Self { isolations: self.isolations.clone(), sender: self.receiver, receiver: self.sender }
    }

    async fn wait_until_open(&mut self) -> io::Result<()> {
        let is_open = |table: &IsolationTable| {
            matches!(table[self.sender], None | Some(Isolation::Inbound))
                && matches!(table[self.receiver], None | Some(Isolation::Outbound))
        };
        self.isolations.wait_for(is_open).await.map(drop).map_err(io::Error::other)
    }

    /// Forwards bytes until the sender closes its end. The close is held back like data.
    async fn forward_bytes(
        mut self,
        mut reader: ReadHalf<'_>,
        mut writer: WriteHalf<'_>,
    ) -> io::Result<()> {
        let mut buffer = vec![0; BUFFER_BYTES];
        loop {
            let result = reader.read(&mut buffer).await;
            self.wait_until_open().await?;
            match result? {
                0 => return writer.shutdown().await,
                length => writer.write_all(&buffer[..length]).await?,
            }
        }
    }
}

async fn proxy_connection(
    mut dialer: TcpStream,
    target_address: SocketAddr,
    mut outbound: Direction,
) -> io::Result<()> {
    outbound.wait_until_open().await?;
    let mut target = TcpStream::connect(target_address).await?;
    dialer.set_nodelay(true)?;
    target.set_nodelay(true)?;
    let (dialer_reader, dialer_writer) = dialer.split();
    let (target_reader, target_writer) = target.split();
    tokio::try_join!(
        outbound.to_reversed().forward_bytes(target_reader, dialer_writer),
        outbound.forward_bytes(dialer_reader, target_writer),
    )?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    async fn assert_no_data(stream: &mut TcpStream) {
        assert!(tokio::time::timeout(Duration::from_millis(100), stream.read_u8()).await.is_err());
    }

    #[tokio::test]
    async fn isolation_holds_back_the_blocked_directions_until_it_ends() {
        let listener = TcpListener::bind(get_loopback_address(0)).await.unwrap();
        let proxies = PeerProxies::new(2);
        let address = proxies.add_route(0, 1, listener.local_addr().unwrap()).await.unwrap();
        let mut dialer = TcpStream::connect(address).await.unwrap();
        let mut target = listener.accept().await.unwrap().0;

        proxies.set_isolation(0, Some(Isolation::Inbound));
        dialer.write_u8(1).await.unwrap();
        target.write_u8(2).await.unwrap();
        assert_eq!(target.read_u8().await.unwrap(), 1);
        assert_no_data(&mut dialer).await;

        proxies.set_isolation(0, Some(Isolation::Full));
        dialer.write_u8(3).await.unwrap();
        assert_no_data(&mut target).await;

        proxies.set_isolation(0, None);
        assert_eq!(dialer.read_u8().await.unwrap(), 2);
        assert_eq!(target.read_u8().await.unwrap(), 3);

        proxies.set_isolation(0, Some(Isolation::Outbound));
        dialer.write_u8(4).await.unwrap();
        target.write_u8(5).await.unwrap();
        assert_eq!(dialer.read_u8().await.unwrap(), 5);
        assert_no_data(&mut target).await;
    }
}
