//! The protocol of the control socket.
//!
//! A connection carries one request and one reply, each a line of JSON. Only the cluster's owner
//! may connect. A socket address holds about 100 bytes of path, so both ends reach the socket
//! through a short alias of its directory.

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{UnixListener, UnixStream};

use crate::options::ReplicaName;
use crate::relay::LinkConditions;
use crate::status::Isolation;
use crate::throttle::Throttle;

const SOCKET_NAME: &str = "control.sock";
const PROTOCOL_VERSION: u32 = 1;
const MAX_MESSAGE_BYTES: u64 = 16 << 20;
/// The size of `sun_path` on macOS, less its terminator. Linux allows 4 bytes more.
const MAX_SOCKET_PATH_BYTES: usize = 103;

/// An operation on one replica's process. [`Controller`](crate::Controller) applies it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaAction {
    /// SIGKILL.
    Kill,
    /// SIGSTOP.
    Pause,
    /// SIGCONT.
    Resume,
    /// Replace the process.
    Restart,
    /// Restart with an empty data directory.
    Wipe,
    /// Copy the data directory aside.
    SaveDisk,
    /// Restart with the saved copy.
    RestoreDisk,
    /// Flip stored bits, without a restart.
    CorruptDisk,
    /// SIGTERM, after which the process must exit with status 0.
    Stop,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Request {
    GetStatus,
    GetDiskBytes,
    GetLink { between: [String; 2] },
    SetLink { between: [String; 2], conditions: LinkConditions },
    SetCut { between: Option<[String; 2]>, one_way: bool, is_cut: bool },
    SetIsolation { replica: ReplicaName, isolation: Option<Isolation> },
    ApplyAction { replica: ReplicaName, action: ReplicaAction },
    WaitUntilReady { replica: ReplicaName },
    SetThrottle { replica: ReplicaName, throttle: Throttle },
}

#[derive(Serialize, Deserialize)]
struct Envelope {
    version: u32,
    body: Value,
}

/// Sends `request` to the supervisor of the cluster in `directory`, and returns its reply.
pub(crate) async fn send_request<T: DeserializeOwned>(
    directory: &Path,
    request: &Request,
) -> Result<T> {
    let connect = async { UnixStream::connect(&SocketPath::new(directory)?.path).await };
    let mut stream = connect
        .await
        .with_context(|| format!("no cluster is running in {}", directory.display()))?;
    write_message(&mut stream, request).await?;
    let reply: Result<T, String> =
        read_message(&mut stream).await.context("cannot read the supervisor's reply")?;
    reply.map_err(|message| anyhow!(message))
}

/// The listening control socket, whose file is removed on drop.
pub(crate) struct ControlListener {
    listener: UnixListener,
    path: PathBuf,
}

impl ControlListener {
    /// Binds the socket in `directory`. The caller holds the directory's lock, so an existing
    /// socket file is stale.
    pub(crate) fn bind(directory: &Path) -> Result<Self> {
        let path = directory.join(SOCKET_NAME);
        let bind_socket = || -> io::Result<UnixListener> {
            crate::disk::ignore_not_found(fs::remove_file(&path))?;
            let listener = UnixListener::bind(&SocketPath::new(directory)?.path)?;
            fs::set_permissions(&path, Permissions::from_mode(0o600))?;
            Ok(listener)
        };
        let listener =
            bind_socket().with_context(|| format!("cannot listen on {}", path.display()))?;
        Ok(Self { listener, path })
    }

    pub(crate) async fn accept(&self) -> io::Result<ControlConnection> {
        Ok(ControlConnection(self.listener.accept().await?.0))
    }
}

impl Drop for ControlListener {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.path);
    }
}

/// The supervisor's end of one connection.
pub(crate) struct ControlConnection(UnixStream);

impl ControlConnection {
    pub(crate) async fn read_request(&mut self) -> Result<Request> {
        read_message(&mut self.0).await
    }

    pub(crate) async fn write_reply(&mut self, reply: Result<Value>) -> Result<()> {
        write_message(&mut self.0, &reply.map_err(|error| format!("{error:#}"))).await
    }

    /// Returns once the client has closed the connection.
    pub(crate) async fn wait_until_closed(&mut self) {
        let _ = tokio::io::copy(&mut self.0, &mut tokio::io::sink()).await;
    }
}

async fn write_message(stream: &mut UnixStream, message: &impl Serialize) -> Result<()> {
    let mut line = serde_json::to_vec(&Envelope {
        version: PROTOCOL_VERSION,
        body: serde_json::to_value(message)?,
    })?;
    line.push(b'\n');
    Ok(stream.write_all(&line).await?)
}

async fn read_message<T: DeserializeOwned>(stream: &mut UnixStream) -> Result<T> {
    let mut line = Vec::new();
    BufReader::new(stream.take(MAX_MESSAGE_BYTES)).read_until(b'\n', &mut line).await?;
    ensure!(line.ends_with(b"\n"), "the control message is incomplete after {} bytes", line.len());
    let Envelope { version, body } = serde_json::from_slice(&line)?;
    ensure!(
        version == PROTOCOL_VERSION,
        "control protocol version is {version}, expected {PROTOCOL_VERSION}"
    );
    Ok(serde_json::from_value(body)?)
}

/// A path to the control socket that fits in a socket address.
struct SocketPath {
    path: PathBuf,
    /// Holds a symbolic link to the cluster's directory, if the real path is too long.
    _alias_directory: Option<TempDir>,
}

impl SocketPath {
    fn new(directory: &Path) -> io::Result<Self> {
        let path = directory.join(SOCKET_NAME);
        if path.as_os_str().len() <= MAX_SOCKET_PATH_BYTES {
            return Ok(Self { path, _alias_directory: None });
        }
        // TMPDIR may itself be too long.
        let alias_directory = tempfile::tempdir_in("/tmp")?;
        let alias = alias_directory.path().join("cluster");
        symlink(std::path::absolute(directory)?, &alias)?;
        Ok(Self { path: alias.join(SOCKET_NAME), _alias_directory: Some(alias_directory) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn request_reaches_a_socket_whose_path_exceeds_the_address_limit() {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join("d".repeat(200));
        fs::create_dir(&directory).unwrap();
        let listener = ControlListener::bind(&directory).unwrap();
        let serve_request = async {
            let mut connection = listener.accept().await.unwrap();
            assert!(matches!(connection.read_request().await.unwrap(), Request::GetDiskBytes));
            connection.write_reply(Ok(Value::from(7))).await.unwrap();
        };
        let (reply, ()) =
            tokio::join!(send_request::<u64>(&directory, &Request::GetDiskBytes), serve_request);
        assert_eq!(reply.unwrap(), 7);

        drop(listener);
        let error = send_request::<u64>(&directory, &Request::GetDiskBytes).await.unwrap_err();
        assert!(error.to_string().starts_with("no cluster is running in"), "{error}");
    }
}
