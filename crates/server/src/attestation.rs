//! The local socket through which an operator attests a running replica's disk.
//!
//! The replica sends its incarnation. The command answers with a signed [`DiskAttestation`] and
//! closes its side. The replica then sends the reason for a refusal, or [`ACCEPTED`].

use std::fs::{self, Permissions};
use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use zledger_config::ServerConfig;
use zledger_replica::Service;
use zledger_types::encoding::Format;
use zledger_types::{DiskAttestation, DiskStatement, Signer};

use crate::ports::ServerPorts;

const ACCEPTED: &str = "accepted";
const TIMEOUT: Duration = Duration::from_secs(10);
const MAX_MESSAGE_BYTES: u64 = 4096;

/// States that the disk of the running replica of `config` holds all that it ever acknowledged. A
/// false statement can lose committed transfers.
pub fn attest_disk(config: &ServerConfig, reason: &str) -> anyhow::Result<()> {
    let (_, signer) = crate::load_identity(config)?;
    let path = get_socket_path(&config.runtime_directory, &signer);
    let mut stream = UnixStream::connect(&path)
        .with_context(|| format!("cannot reach the replica at {path:?}; it must be running"))?;
    stream.set_read_timeout(Some(TIMEOUT))?;
    let mut incarnation = [0; 8];
    stream.read_exact(&mut incarnation).context("the replica did not answer")?;
    let statement = DiskStatement {
        region: signer.region,
        incarnation: u64::from_le_bytes(incarnation),
        time_ms: SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64,
        reason: reason.to_owned(),
    };
    statement.validate().map_err(anyhow::Error::msg)?;
    stream.write_all(&DiskAttestation::new(statement, &signer).encode())?;
    stream.shutdown(Shutdown::Write)?;
    let reply = io::read_to_string(stream.take(MAX_MESSAGE_BYTES))?;
    ensure!(reply == ACCEPTED, "the replica did not accept the attestation: {reply}");
    Ok(())
}

/// Starts the thread that serves the socket. The caller holds the lock of the data directory, so an
/// existing socket file is stale.
pub(crate) fn start_listener(
    directory: &Path,
    signer: &Signer,
    service: Service<ServerPorts>,
) -> io::Result<()> {
    let path = get_socket_path(directory, signer);
    _ = fs::remove_file(&path);
    let listener = UnixListener::bind(&path)?;
    fs::set_permissions(&path, Permissions::from_mode(0o600))?;
    let serve = move || {
        for stream in listener.incoming() {
            if let Err(error) = stream.and_then(|stream| serve_connection(&stream, &service)) {
                tracing::warn!(%error, "an attestation failed");
                std::thread::sleep(Duration::from_millis(100));
            }
        }
    };
    std::thread::Builder::new().name("attestation".to_owned()).spawn(serve).map(drop)
}

fn serve_connection(mut stream: &UnixStream, service: &Service<ServerPorts>) -> io::Result<()> {
    stream.set_read_timeout(Some(TIMEOUT))?;
    stream.write_all(&service.get_incarnation().to_le_bytes())?;
    let mut bytes = Vec::new();
    stream.take(MAX_MESSAGE_BYTES).read_to_end(&mut bytes)?;
    let attestation = DiskAttestation::decode(&bytes).map_err(io::Error::from);
    let result = attestation.and_then(|attestation| service.attest_disk(attestation));
    write!(stream, "{}", result.map_or_else(|error| error.to_string(), |()| ACCEPTED.to_owned()))
}

/// The name is short, because a socket address holds about 100 bytes.
fn get_socket_path(directory: &Path, signer: &Signer) -> PathBuf {
    let ledger_prefix = &signer.ledger.to_string()[..8];
    directory.join(format!("{ledger_prefix}-{}-{}.sock", signer.region, signer.replica))
}
