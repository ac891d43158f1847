//! Serves the page, its files and its two data routes on loopback.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use axum::extract::{Query, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router, middleware};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::json;
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use zledger_client::api::Uuid;
use zledger_client::{Client, ClientConfig};
use zledger_types::Hash;

use crate::Monitor;
use crate::guard::guard_request;
use crate::lookup::TransferFinder;
use crate::sampler::{Observations, run_sampler};

const MAX_CONNECTIONS: usize = 64;
const MAX_CONCURRENT_LOOKUPS: usize = 4;
/// A lookup reports a region that needs longer than this for one read as not searched.
const MAX_READ_TIMEOUT: Duration = Duration::from_secs(3);
/// A connection that sends no request for this long is closed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

const JAVASCRIPT: &str = "text/javascript; charset=utf-8";
/// The path, media type and content of each file of the page.
const ASSETS: [(&str, &str, &str); 11] = [
    ("/", "text/html; charset=utf-8", include_str!("../assets/index.html")),
    ("/style.css", "text/css; charset=utf-8", include_str!("../assets/style.css")),
    ("/icon.svg", "image/svg+xml", include_str!("../assets/icon.svg")),
    ("/main.js", JAVASCRIPT, include_str!("../assets/main.js")),
    ("/age.js", JAVASCRIPT, include_str!("../assets/age.js")),
    ("/checkpoints.js", JAVASCRIPT, include_str!("../assets/checkpoints.js")),
    ("/chart.js", JAVASCRIPT, include_str!("../assets/chart.js")),
    ("/dom.js", JAVASCRIPT, include_str!("../assets/dom.js")),
    ("/format.js", JAVASCRIPT, include_str!("../assets/format.js")),
    ("/lookup.js", JAVASCRIPT, include_str!("../assets/lookup.js")),
    ("/overview.js", JAVASCRIPT, include_str!("../assets/overview.js")),
];

/// A console that listens, and answers once [`Console::serve`] runs.
pub struct Console {
    listener: TcpListener,
    token: Arc<str>,
    monitor: Monitor,
    state: Arc<SharedState>,
}

struct SharedState {
    credential_name: String,
    observations: Mutex<Observations>,
    finder: TransferFinder,
    lookups: Semaphore,
}

impl Console {
    /// Listens on `port` of 127.0.0.1, or on a free port if it is 0. `ledger` is the id of the
    /// trust root that proofs must belong to. Fails unless a replica accepts the credential.
    pub async fn bind(
        config: &ClientConfig,
        credential_name: String,
        ledger: Hash,
        port: u16,
    ) -> Result<Self> {
        let listener = (TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await)
            .with_context(|| format!("cannot listen on port {port} of 127.0.0.1"))?;
        let mut monitor = Monitor::new(config)?;
        let overview = monitor.poll_overview().await;
        if overview.iter_statuses().next().is_none() {
            let cause =
                overview.regions.values().flatten().find_map(|region| region.error.as_deref());
            bail!("no replica answered: {}", cause.unwrap_or("the cluster file lists none"));
        }
        let regions = config.regions.keys().cloned().collect();
        let state = Arc::new(SharedState {
            credential_name,
            observations: Mutex::new(Observations::new(overview)),
            finder: TransferFinder {
                client: Client::new(config)?.with_timeout(config.timeout.min(MAX_READ_TIMEOUT)),
                regions,
                down_regions: Vec::new(),
                ledger,
            },
            lookups: Semaphore::new(MAX_CONCURRENT_LOOKUPS),
        });
        Ok(Self { listener, token: hex::encode(rand::random::<[u8; 16]>()).into(), monitor, state })
    }

    /// Returns the page's URL. Its fragment, which a browser sends to no server, holds the token.
    pub fn get_url(&self) -> Result<String> {
        Ok(format!("http://{}/#token={}", self.listener.local_addr()?, self.token))
    }

    /// Polls the cluster and serves the page. It never returns.
    pub async fn serve(self) {
        let Self { listener, token, monitor, state } = self;
        let router =
            build_router(state.clone()).layer(middleware::from_fn_with_state(token, guard_request));
        let sampler = run_sampler(monitor, state.finder.client.clone(), &state.observations);
        tokio::join!(sampler, accept_connections(listener, router));
    }
}

fn build_router(state: Arc<SharedState>) -> Router {
    let mut router = Router::new()
        .route("/api/state", get(get_state))
        .route("/api/transfer", get(find_transfer));
    for (path, media_type, content) in ASSETS {
        router = router.route(path, get(([(header::CONTENT_TYPE, media_type)], content)));
    }
    router.with_state(state)
}

async fn accept_connections(listener: TcpListener, router: Router) {
    let connections = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    loop {
        let permit = connections.clone().acquire_owned().await.expect("never closed");
        let Ok((stream, _)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE_TIMEOUT)
            .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router.clone()));
        tokio::spawn(async move {
            // The page reports a failed request itself.
            _ = connection.await;
            drop(permit);
        });
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct StateQuery {
    window_seconds: u32,
}

async fn get_state(
    State(state): State<Arc<SharedState>>,
    Query(query): Query<StateQuery>,
) -> Response {
    let observations = state.observations.lock();
    let document = json!({
        "ledger": state.finder.ledger,
        "now": jiff::Timestamp::now(),
        "credential": state.credential_name,
        "overview": observations.overview,
        "history": observations.history.select_window(i64::from(query.window_seconds) * 1000),
        "checkpoints": observations.checkpoints.values().rev().collect::<Vec<_>>(),
        "checkpoint_fault": observations.checkpoint_fault,
        "checkpoint_refusal": observations.checkpoint_refusal,
    });
    Json(document).into_response()
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TransferQuery {
    id: String,
    #[serde(default)]
    bank: String,
}

impl TransferQuery {
    /// The page shows an error as it is.
    fn parse_fields(&self) -> Result<(Uuid, Option<u16>), String> {
        let (id, bank) = (self.id.trim(), self.bank.trim());
        let id = id.parse().map_err(|_| {
            format!(
                "{id:?} is not a transfer id. Enter a UUID, such as \
                 0c9f6d1e-5a53-4b0a-9d55-1f2e3d4c5b6a."
            )
        })?;
        let number = (!bank.is_empty()).then(|| bank.parse()).transpose().map_err(|_| {
            format!("{bank:?} is not a bank's number. Enter one such as 17, or none for all banks.")
        })?;
        Ok((id, number))
    }
}

async fn find_transfer(
    State(state): State<Arc<SharedState>>,
    Query(query): Query<TransferQuery>,
) -> Response {
    let (id, bank) = match query.parse_fields() {
        Ok(fields) => fields,
        Err(detail) => return (StatusCode::BAD_REQUEST, detail).into_response(),
    };
    let Ok(_permit) = state.lookups.try_acquire() else {
        let detail = format!("{MAX_CONCURRENT_LOOKUPS} lookups are already running");
        return (StatusCode::TOO_MANY_REQUESTS, detail).into_response();
    };
    let finder = state.finder.adapt_to_overview(&state.observations.lock().overview);
    Json(finder.find_transfer(id, bank).await).into_response()
}
