//! Batches over a link on which a ping waits behind the body for longer than `liveness_timeout`.

use std::{sync::Arc, time::Duration};

use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::Mutex,
};
use zledger_client::{Client, ClientConfig, api::ReceiptMode};

use crate::support::{Cluster, build_transfer};

const BYTES_PER_SECOND: f64 = 250_000.0;

/// Copies until either end closes. Copies that share `link` share its rate.
async fn copy_at_limited_rate(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    link: Arc<Mutex<()>>,
) -> std::io::Result<()> {
    let mut buffer = [0; 4096];
    while let count @ 1.. = reader.read(&mut buffer).await? {
        let turn = link.lock().await;
        tokio::time::sleep(Duration::from_secs_f64(count as f64 / BYTES_PER_SECOND)).await;
        drop(turn);
        writer.write_all(&buffer[..count]).await?;
    }
    Ok(())
}

/// Returns the URL of a relay to `url`.
async fn start_relay(url: String, [uplink, downlink]: [Arc<Mutex<()>>; 2]) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let relay_url = format!("https://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let server = TcpStream::connect(url.trim_start_matches("https://")).await.unwrap();
            let (client, server) = (client.into_split(), server.into_split());
            tokio::spawn(copy_at_limited_rate(client.0, server.1, uplink.clone()));
            tokio::spawn(copy_at_limited_rate(server.0, client.1, downlink.clone()));
        }
    });
    relay_url
}

#[tokio::test]
async fn batch_completes_although_its_body_delays_pings() {
    let cluster = Cluster::start();
    let mut config = ClientConfig::from_cluster_file(&cluster.file, "bank-1").unwrap();
    let links = [Arc::default(), Arc::default()];
    for url in config.regions.get_mut("sg").unwrap() {
        *url = start_relay(url.clone(), links.clone()).await;
    }
    let client = Client::new(&config).unwrap();
    let items: Vec<_> = (0..2000).map(|_| build_transfer("sg:1:1", "sg:2:1")).collect();
    let reply = client.send_transfers(&items, ReceiptMode::Shared).await.unwrap();
    assert_eq!((reply.results.len(), cluster.lock_state("sg").log.len()), (2000, 2000));
}
