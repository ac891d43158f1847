//! A graceful shutdown. It only saves time: everything that was acknowledged is already durable.

use std::time::Duration;

use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use zledger_replica::Service;

use crate::ports::ServerPorts;

/// A leader without a current follower has no successor, and stops after this time.
const LEADERSHIP_TRANSFER_TIMEOUT: Duration = Duration::from_secs(2);
const LEADERSHIP_TRANSFER_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// The drain lasts this much longer than a request waits for its region, so only streams and long
/// polls are cut off.
const DRAIN_MARGIN: Duration = Duration::from_secs(2);

/// The task that serves the API, and the signal that makes it finish its requests and end.
pub(crate) struct ApiServer {
    pub task: JoinHandle<()>,
    pub stop: oneshot::Sender<()>,
}

/// Transfers the leadership first, so that requests in flight complete at the successor, and their
/// replies name it.
pub(crate) async fn shut_down(service: &Service<ServerPorts>, api: ApiServer) {
    let status = service.get_status();
    tracing::info!(status.leader, "stopping");
    service.begin_shutdown();
    let has_other_voters = status.quorum_size > 1;
    if has_other_voters && status.leader == Some(status.replica) {
        let leadership_transfer = async {
            while service.get_leader().is_none_or(|leader| leader == status.replica) {
                sleep(LEADERSHIP_TRANSFER_POLL_INTERVAL).await;
            }
        };
        match timeout(LEADERSHIP_TRANSFER_TIMEOUT, leadership_transfer).await {
            Ok(()) => tracing::info!(leader = service.get_leader(), "handed over the leadership"),
            Err(_) => {
                tracing::warn!(?LEADERSHIP_TRANSFER_TIMEOUT, "no replica took over the leadership")
            }
        }
    }
    _ = api.stop.send(());
    let drain_timeout = service.get_request_timeout() + DRAIN_MARGIN;
    match timeout(drain_timeout, api.task).await {
        Ok(_) => tracing::info!("finished all requests"),
        Err(_) => tracing::warn!(?drain_timeout, "closing connections that are still in use"),
    }
}
