//! The archive in a MinIO server.

use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};

use object_store::aws::AmazonS3Builder;
use object_store::{ObjectStore, ObjectStoreExt};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};
use tokio_rustls::rustls::crypto::CryptoProvider;
use zledger_config::{DestinationConfig, S3Config};

use super::{
    archive_history, check_history, check_unavailable, check_whole_ledger, corrupt_first_segment,
    get_storage, restart_with_archive, wait_for_alteration, wait_until_removed, write_history,
};
use crate::installation::{flip_bits, kill_during_installation};
use crate::support::{TIMEOUT, TestCluster, wait_until};

const ACCESS_KEY: &str = "ledger";
const SECRET_KEY: &str = "test-secret";
const BUCKET: &str = "ledger";
const PREFIX: &str = "test/archive";

struct Minio {
    directory: PathBuf,
    /// Those of the API and of the console, which are bound only while the server is stopped.
    listeners: Vec<TcpListener>,
    addresses: [String; 2],
}

impl Minio {
    fn create(directory: &Path) -> Self {
        // MinIO takes each directory in its storage for a bucket.
        std::fs::create_dir_all(directory.join("minio").join(BUCKET)).unwrap();
        let keys = format!("access_key_id = '{ACCESS_KEY}'\nsecret_access_key = '{SECRET_KEY}'\n");
        let mut file = zledger_config::create_private_file(&directory.join("keys.toml")).unwrap();
        std::io::Write::write_all(&mut file, keys.as_bytes()).unwrap();
        let listeners = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let addresses = listeners.each_ref().map(|it| it.local_addr().unwrap().to_string());
        Self { directory: directory.to_owned(), listeners: listeners.into(), addresses }
    }

    async fn start_server(&mut self) -> Child {
        self.listeners.clear();
        let [address, console_address] = &self.addresses;
        let server = Command::new(std::env::var_os("ZLEDGER_MINIO").unwrap())
            .args(["server", "minio", "--address", address, "--console-address", console_address])
            .envs([("MINIO_ROOT_USER", ACCESS_KEY), ("MINIO_ROOT_PASSWORD", SECRET_KEY)])
            .envs([("MINIO_UPDATE", "off"), ("MINIO_BROWSER", "off"), ("MINIO_CI_CD", "on")])
            .env("HOME", &self.directory)
            .current_dir(&self.directory)
            .stderr(Stdio::null())
            .kill_on_drop(true)
            .spawn()
            .unwrap();
        wait_until("MinIO listens", async || TcpStream::connect(address).is_ok()).await;
        server
    }

    fn describe_destination(&self, replicated: bool) -> DestinationConfig {
        let s3 = S3Config {
            endpoint: format!("http://{}", self.addresses[0]),
            region: "us-east-1".into(),
            bucket: BUCKET.into(),
            prefix: PREFIX.into(),
            keys_file: self.directory.join("keys.toml"),
            ca_certificate: None,
            allow_http: true,
        };
        DestinationConfig { s3: Some(s3), directory: None, replicated }
    }

    fn connect_client(&self) -> impl ObjectStore + use<> {
        _ = CryptoProvider::clone(&zledger_config::get_provider()).install_default();
        AmazonS3Builder::new()
            .with_endpoint(format!("http://{}", self.addresses[0]))
            .with_allow_http(true)
            .with_bucket_name(BUCKET)
            .with_access_key_id(ACCESS_KEY)
            .with_secret_access_key(SECRET_KEY)
            .build()
            .unwrap()
    }

    /// Returns once the server has begun to store the first object.
    async fn wait_for_upload(&self) {
        let deadline = Instant::now() + TIMEOUT;
        while !has_part_file(&self.directory.join("minio")) {
            assert!(Instant::now() < deadline, "no upload to MinIO started");
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }
}

/// MinIO writes the data of a large object to `part.1`, at first in a temporary directory.
fn has_part_file(path: &Path) -> bool {
    let mut children = path.read_dir().into_iter().flatten().flatten();
    path.ends_with("part.1") || children.any(|child| has_part_file(&child.path()))
}

#[tokio::test]
#[ignore = "checks/archive/run installs the MinIO server that ZLEDGER_MINIO names"]
async fn history_in_an_s3_store_survives_its_outage() {
    let cluster = TestCluster::start(&["sg"], 3).await;
    let (directory, replicas) = (cluster.get_directory(), cluster.topology.list_replicas());
    let mut minio = Minio::create(directory);
    let server = minio.start_server().await;
    std::fs::create_dir(directory.join("archive")).unwrap();
    let mount =
        DestinationConfig { directory: Some(directory.join("archive")), ..Default::default() };
    let first = archive_history(&cluster, vec![minio.describe_destination(false), mount]).await;

    std::fs::rename(directory.join("archive"), directory.join("unmounted")).unwrap();
    let pid = Pid::from_raw(server.id().unwrap() as i32).unwrap();
    kill_process(pid, Signal::STOP).unwrap();
    check_unavailable(&cluster, &replicas[0], &first, "no answer within").await;
    kill_process(pid, Signal::CONT).unwrap();
    check_history(&cluster, &first).await;
    cluster.check_invariants().await;
}

#[tokio::test]
#[ignore = "checks/archive/run installs the MinIO server that ZLEDGER_MINIO names"]
async fn kills_and_corruption_during_an_upload_and_an_installation_lose_nothing() {
    let cluster = TestCluster::start(&["sg"], 3).await;
    let replicas = cluster.topology.list_replicas();
    let mut minio = Minio::create(cluster.get_directory());
    // Nothing is uploaded until the server starts, or removed until it counts as replicated.
    let (first, height) = write_history(&cluster, &[minio.describe_destination(false)]).await;
    cluster.kill_replicas(&replicas).await;
    let mut server = minio.start_server().await;
    let kill_server = async {
        minio.wait_for_upload().await;
        server.kill().await.unwrap();
    };
    tokio::join!(kill_server, cluster.restart_replicas(&replicas));
    cluster.kill_replicas(&replicas).await;
    corrupt_first_segment(&cluster);
    let _server = minio.start_server().await;
    cluster.restart_replicas(&replicas).await;

    let client = minio.connect_client();
    let trust_root = std::fs::read(cluster.get_directory().join("trust-root.json")).unwrap();
    let ledger = serde_json::from_slice::<zledger_types::Genesis>(&trust_root).unwrap().id();
    let name = format!("{PREFIX}/{ledger}/sg/blocks-00000000").into();
    wait_until("the upload is complete", async || client.head(&name).await.is_ok()).await;
    let mut bytes = client.get(&name).await.unwrap().bytes().await.unwrap().to_vec();
    bytes[1 << 20] ^= 1;
    client.put(&name, bytes.into()).await.unwrap();
    restart_with_archive(&cluster, &[minio.describe_destination(true)]).await;
    wait_for_alteration(&cluster, height).await;
    client.delete(&name).await.unwrap();
    wait_until_removed(&cluster, height).await;

    let wiped = cluster.list_leader_first("sg").await.remove(1);
    flip_bits(&kill_during_installation(&cluster, &wiped).await);
    cluster.restart_replicas(std::slice::from_ref(&wiped)).await;
    assert!(get_storage(&cluster, &wiped).await.unwrap().first_local_height > height);
    cluster.pin_client("bank-1", &wiped).send_transfer(&first).await.unwrap();
    check_whole_ledger(cluster, &first).await;
}
