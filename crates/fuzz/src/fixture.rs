//! A workload that uses every type of request and message, and the valid data that it produces.

use std::sync::{Arc, LazyLock};

use axum::body::Body;
use axum::http::Request;
use bytes::Bytes;
use serde_json::{Value, json};
use zledger_consensus::LogSource;
use zledger_storage::{Log, LogOptions, MemoryDisk};
use zledger_types::{BankId, Genesis, Principal, Signer};

use crate::cluster::{Cluster, Member};

/// The results of the workload in the first of two regions.
pub static FIXTURE: LazyLock<Fixture> = LazyLock::new(Fixture::new);

pub struct Fixture {
    pub genesis: Arc<Genesis>,
    pub signer: Arc<Signer>,
    pub disk: MemoryDisk,
    /// The payloads of the log, other than empty ones.
    pub blocks: Vec<Bytes>,
    pub exchanges: Vec<Exchange>,
}

pub struct Exchange {
    pub principal: Principal,
    pub uri: String,
    /// Empty in a GET request.
    pub body: Vec<u8>,
    pub status: u16,
    pub reply: Bytes,
}

impl Fixture {
    fn new() -> Self {
        let mut cluster = Cluster::new(2, 1, Box::new(|_, _| Vec::new()));
        let exchanges = run_workload(&mut cluster);
        for Exchange { uri, status, reply, .. } in &exchanges {
            assert_eq!(*status, 200, "{uri}: {reply:?}");
        }
        let member = &cluster.members[0];
        let (_, log) = Log::open(Arc::new(member.disk.deep_copy()), LogOptions::default()).unwrap();
        let entries = log.read_entries(1, log.get_last_index() + 1, u64::MAX).unwrap();
        Self {
            genesis: cluster.genesis.clone(),
            signer: member.signer.clone(),
            disk: member.disk.deep_copy(),
            blocks: entries
                .into_iter()
                .map(|entry| entry.payload)
                .filter(|bytes| !bytes.is_empty())
                .collect(),
            exchanges,
        }
    }

    /// Returns the JSON replies that have the field `name`.
    pub fn list_replies(&self, name: &str) -> Vec<Value> {
        let replies = self
            .exchanges
            .iter()
            .filter_map(|exchange| serde_json::from_slice(&exchange.reply).ok());
        replies.filter(|reply: &Value| reply.get(name).is_some()).collect()
    }
}

/// Returns `None` if `uri` is invalid.
pub fn create_request(uri: &[u8], body: Vec<u8>) -> Option<Request<Body>> {
    let method = if body.is_empty() { "GET" } else { "POST" };
    let builder = Request::builder().method(method).uri(uri);
    builder.header("content-type", "application/json").body(body.into()).ok()
}

/// Runs the workload whatever its requests return. Returns the exchanges with the first region.
pub fn run_workload(cluster: &mut Cluster) -> Vec<Exchange> {
    let region_count = cluster.genesis.regions().len().min(2);
    let mut exchanges = Vec::new();
    let list_accounts = |region, _| list_account_requests(region);
    for (delay_ms, list_requests) in
        [(400, list_accounts as fn(_, _) -> _), (100, list_transfer_requests), (2500, list_reads)]
    {
        cluster.run_for(delay_ms);
        for region in 0..region_count {
            let is_local = |member: &&Member| member.signer.region.index() <= region;
            let index = cluster.members.iter().filter(is_local).count() - 1;
            for (principal, uri, body) in list_requests(region, region_count - 1 - region) {
                let body = if body.is_null() { Vec::new() } else { body.to_string().into_bytes() };
                let request = create_request(uri.as_bytes(), body.clone()).unwrap();
                let (status, reply) = cluster.send_request(index, principal, request);
                if region == 0 {
                    exchanges.push(Exchange { principal, uri, body, status, reply });
                }
            }
        }
    }
    exchanges
}

/// The caller, the URI and the body.
type Call = (Principal, String, Value);

fn get_bank(region: usize) -> Principal {
    Principal::Bank(BankId(region as u16 + 1))
}

fn format_account(region: usize, number: u64) -> String {
    format!("r{region}:{}:{number}", region + 1)
}

fn format_id(number: u64) -> String {
    format!("00000000-0000-4000-8000-{number:012}")
}

fn list_account_requests(region: usize) -> Vec<Call> {
    let (bank, treasury) = (get_bank(region), Principal::Treasury);
    let account = format_account(region, 1);
    let open = |number| json!({"id": format_account(region, number), "currency": "EUR"});
    let issue = |id, amount: &str| json!({"id": format_id(id), "account": account, "amount": amount, "currency": "EUR"});
    let items = json!([{"account": account, "amount": "7.25"}]);
    let bulk = json!({"id": format_id(4), "currency": "EUR", "items": items});
    vec![
        (bank, "/v1/accounts".into(), open(1)),
        (bank, "/v1/accounts/batch".into(), json!({"items": [open(2), open(300)]})),
        (treasury, "/v1/issuances".into(), issue(1, "1000.00")),
        (treasury, "/v1/issuances/batch".into(), json!({"items": [issue(2, "5")]})),
        (treasury, "/v1/redemptions".into(), issue(3, "0.01")),
        (treasury, "/v1/issuances/bulk".into(), bulk),
    ]
}

fn list_transfer_requests(region: usize, peer: usize) -> Vec<Call> {
    let transfer = |id, credit_account: String| {
        json!({
            "id": format_id(id), "debit_account": format_account(region, 1),
            "credit_account": credit_account, "amount": "1.50", "currency": "EUR",
            "reference": "invoice 7", "deadline": "2040-01-01T00:00:00Z",
        })
    };
    let items = [transfer(12, format_account(peer, 2)), transfer(13, format_account(peer, 404))];
    let freeze = format!("/v1/accounts/{}/freeze", format_account(region, 300));
    let calls = [
        ("/v1/transfers".into(), transfer(11, format_account(region, 2))),
        ("/v1/transfers/batch?receipts=shared".into(), json!({"items": items})),
        (freeze, json!({"id": format_id(14)})),
    ];
    calls.map(|(uri, body)| (get_bank(region), uri, body)).into()
}

fn list_reads(region: usize, peer: usize) -> Vec<Call> {
    let (bank, account) = (region + 1, format_account(region, 1));
    let proofs = (11..14).map(|id| format!("/v1/transfers/{}/proof?bank={bank}", format_id(id)));
    let uris = proofs.chain([
        format!("/v1/transfers/{}?bank={bank}", format_id(13)),
        format!("/v1/accounts/{account}"),
        format!("/v1/accounts/{}?min_checkpoint=1", format_account(peer, 2)),
        "/v1/checkpoints/1".into(),
        "/v1/reconciliation".into(),
        "/v1/status".into(),
    ]);
    let lookups = [
        (get_bank(region), "/v1/accounts/lookup".into(), json!({"ids": [account]})),
        (get_bank(region), "/v1/transfers/lookup".into(), json!({"ids": [format_id(12)]})),
    ];
    uris.map(|uri| (Principal::Auditor, uri, Value::Null)).chain(lookups).collect()
}
