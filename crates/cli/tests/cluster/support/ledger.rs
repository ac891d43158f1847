//! Clients for every role, which record the accounts and money that a test creates.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;
use std::sync::Mutex;
use std::time::Duration;

use zledger_client::api::{
    AccountId, BatchReply, Checkpoint, Link, MAX_BATCH_ITEMS, OpenAccountRequest, Outcome,
    OutcomeStatus, Reason, ReceiptMode, ReplicaRole, SupplyRequest, Transfer, TransferRequest,
    Uuid,
};
use zledger_client::{Client, ClientConfig};
use zledger_config::{ClusterFile, Credential};
use zledger_testbed::ReplicaName;

use super::{TIMEOUT, wait_for_value, wait_until};

pub const CURRENCY: &str = "JPY";

/// A busy test machine can delay a ping for much longer than the client's default allows.
const LIVENESS_TIMEOUT: Duration = Duration::from_secs(5);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns a transfer with a new id.
pub fn build_transfer(debit_account: &str, credit_account: &str, amount: u64) -> TransferRequest {
    TransferRequest {
        id: Uuid::new_v4(),
        debit_account: debit_account.into(),
        credit_account: credit_account.into(),
        amount: amount.to_string().into(),
        currency: CURRENCY.into(),
        reference: None,
        details: None,
        min_available: None,
        deadline: None,
    }
}

#[track_caller]
pub fn assert_outcome<Id: Debug>(
    outcome: &Outcome<Id>,
    status: OutcomeStatus,
    reason: Option<Reason>,
) {
    assert_eq!((outcome.status, outcome.reason), (status, reason), "{outcome:?}");
}

pub struct Ledger {
    clients: BTreeMap<String, Client>,
    replica_counts: BTreeMap<String, u8>,
    records: Mutex<Records>,
}

#[derive(Default)]
struct Records {
    /// The opened accounts, by region.
    accounts: BTreeMap<String, BTreeSet<AccountId>>,
    issued_amount: u64,
}

impl Ledger {
    pub fn new(file: &ClusterFile) -> Self {
        let urls: BTreeMap<_, Vec<_>> = (file.regions.iter())
            .map(|(name, region)| {
                (name.clone(), region.replicas.iter().map(|replica| replica.url.clone()).collect())
            })
            .collect();
        let build_client = |credential: &Credential| {
            let config = ClientConfig::new(
                &file.ca_certificate,
                &credential.certificate,
                &credential.key,
                urls.clone(),
            );
            Client::new(&ClientConfig {
                timeout: TIMEOUT,
                liveness_timeout: LIVENESS_TIMEOUT,
                ..config
            })
            .unwrap()
        };
        Self {
            clients: file
                .credentials
                .iter()
                .map(|(name, credential)| (name.clone(), build_client(credential)))
                .collect(),
            replica_counts: urls
                .iter()
                .map(|(name, urls)| (name.clone(), urls.len().try_into().unwrap()))
                .collect(),
            records: Mutex::default(),
        }
    }

    pub fn get_client(&self, credential: &str) -> &Client {
        &self.clients[credential]
    }

    /// Returns the client of the bank that owns `account`.
    pub fn get_owner(&self, account: &str) -> &Client {
        self.get_client(&format!("bank-{}", account.split(':').nth(1).unwrap()))
    }

    /// Returns a client that makes one attempt for each call, at `replica`.
    pub fn pin_client(&self, credential: &str, replica: &ReplicaName) -> Client {
        self.get_client(credential).pin_replica(&replica.region, replica.index.into()).unwrap()
    }

    /// Opens `account` with `balance` available.
    pub async fn open_account(&self, account: &str, balance: u64) {
        self.open_accounts(&[account.into()], balance).await;
    }

    /// Opens `accounts`, which have one region and bank, each with `balance` available.
    pub async fn open_accounts(&self, accounts: &[AccountId], balance: u64) {
        for chunk in accounts.chunks(MAX_BATCH_ITEMS) {
            let build_request =
                |id: &AccountId| OpenAccountRequest { id: id.clone(), currency: CURRENCY.into() };
            let requests: Vec<_> = chunk.iter().map(build_request).collect();
            let reply =
                self.get_owner(&chunk[0]).open_accounts(&requests, ReceiptMode::Shared).await;
            assert_all_settled(reply.unwrap(), chunk.len());
            let region = chunk[0].get_region().to_owned();
            self.records
                .lock()
                .unwrap()
                .accounts
                .entry(region)
                .or_default()
                .extend(chunk.iter().cloned());
            if balance > 0 {
                self.fund_accounts(chunk, balance).await;
            }
        }
    }

    /// Issues `amount` into each of `accounts`, which are in one region.
    pub async fn fund_accounts(&self, accounts: &[AccountId], amount: u64) {
        let build_request = |account: &AccountId| SupplyRequest {
            reference: None,
            id: Uuid::new_v4(),
            account: account.clone(),
            amount: amount.to_string().into(),
            currency: CURRENCY.into(),
        };
        let requests: Vec<_> = accounts.iter().map(build_request).collect();
        let reply = self.get_client("treasury").issue_batch(&requests, ReceiptMode::Shared).await;
        assert_all_settled(reply.unwrap(), accounts.len());
        self.records.lock().unwrap().issued_amount += amount * accounts.len() as u64;
    }

    pub async fn send_transfer(&self, request: &TransferRequest) -> Outcome<Uuid> {
        self.get_owner(&request.debit_account).send_transfer(request).await.unwrap()
    }

    pub async fn get_transfer(&self, request: &TransferRequest) -> Transfer {
        let client = self.get_owner(&request.debit_account);
        client.get_transfer(request.debit_account.get_region(), request.id, None).await.unwrap()
    }

    /// Waits until the transfer is no longer held, and returns its status and reason.
    pub async fn wait_until_final(
        &self,
        request: &TransferRequest,
    ) -> (OutcomeStatus, Option<Reason>) {
        wait_for_value(&format!("{request:?} is final"), async || {
            let transfer = self.get_transfer(request).await;
            (transfer.status != OutcomeStatus::Held).then_some((transfer.status, transfer.reason))
        })
        .await
    }

    /// Sends a local or cross-region transfer, and waits until it has settled.
    pub async fn settle_transfer(&self, debit_account: &str, credit_account: &str, amount: u64) {
        let request = build_transfer(debit_account, credit_account, amount);
        self.send_transfer(&request).await;
        assert_eq!(self.wait_until_final(&request).await, (OutcomeStatus::Settled, None));
    }

    /// Returns `(available, held)` from a linearizable read.
    pub async fn get_balances(&self, account: &str) -> (u64, u64) {
        let account = self.get_owner(account).get_account(&account.into()).await.unwrap();
        (account.available.parse().unwrap(), account.held.parse().unwrap())
    }

    /// Returns the link to `remote_region`, as one replica of `region` sees it.
    pub async fn get_link(&self, region: &str, remote_region: &str) -> Link {
        self.get_client("operator").get_status(region).await.unwrap().links[remote_region].clone()
    }

    /// Waits until a ready replica other than `excluded` leads `region`.
    pub async fn wait_for_leader(
        &self,
        region: &str,
        excluded: Option<&ReplicaName>,
    ) -> ReplicaName {
        let replicas =
            (0..self.replica_counts[region]).map(|index| ReplicaName::new(region, index));
        let candidates: Vec<_> = replicas
            .filter(|replica| Some(replica) != excluded)
            .map(|replica| {
                (self.pin_client("operator", &replica).with_timeout(STATUS_TIMEOUT), replica)
            })
            .collect();
        wait_for_value(&format!("region {region} has a leader"), async || {
            for (client, replica) in &candidates {
                if client
                    .get_status(region)
                    .await
                    .is_ok_and(|status| status.role == ReplicaRole::Leader && status.ready)
                {
                    return Some(replica.clone());
                }
            }
            None
        })
        .await
    }

    /// Waits until the latest checkpoint in `region` satisfies `condition`, and checks that every
    /// checkpoint seen meanwhile conserves money.
    pub async fn wait_for_checkpoint(
        &self,
        region: &str,
        condition: impl Fn(&Checkpoint) -> bool,
    ) -> Checkpoint {
        wait_for_value(&format!("region {region} has the expected checkpoint"), async || {
            let checkpoint = self.get_client("auditor").get_checkpoint(region, None).await.ok()?;
            for totals in checkpoint.totals.values() {
                let parse = |amount: &str| amount.replace('.', "").parse::<u128>().unwrap();
                let supply = parse(&totals.issued) - parse(&totals.redeemed);
                assert_eq!(
                    parse(&totals.available) + parse(&totals.in_flight),
                    supply,
                    "{checkpoint:?}"
                );
            }
            condition(&checkpoint).then_some(checkpoint)
        })
        .await
    }

    /// Waits until nothing is held, and checks that both the balances and a checkpoint in every
    /// region add up to the money that the test issued. Balances are parsed as unsigned.
    pub async fn check_conservation(&self) {
        let issued_amount = self.records.lock().unwrap().issued_amount;
        wait_until("no money is held", async || self.sum_balances().await.1 == 0).await;
        assert_eq!(self.sum_balances().await, (issued_amount, 0));

        let expected = issued_amount.to_string();
        let is_complete = |checkpoint: &Checkpoint| {
            checkpoint.totals.get(CURRENCY).is_some_and(|totals| {
                [&totals.issued, &totals.available, &totals.held].map(|amount| amount.as_str())
                    == [&expected, &expected, "0"]
            })
        };
        for region in self.replica_counts.keys() {
            self.wait_for_checkpoint(region, is_complete).await;
        }
    }

    async fn sum_balances(&self) -> (u64, u64) {
        let accounts_by_region = self.records.lock().unwrap().accounts.clone();
        let (mut available, mut held) = (0, 0);
        for ids in accounts_by_region.into_values().map(Vec::from_iter) {
            for chunk in ids.chunks(MAX_BATCH_ITEMS) {
                for account in self.get_client("auditor").lookup_accounts(chunk).await.unwrap() {
                    let account = account.expect("an opened account exists");
                    available += account.available.parse::<u64>().unwrap();
                    held += account.held.parse::<u64>().unwrap();
                }
            }
        }
        (available, held)
    }
}

fn assert_all_settled<Id: Debug>(reply: BatchReply<Id>, expected_count: usize) {
    assert_eq!(reply.results.len(), expected_count);
    for result in reply.results {
        assert_outcome(&result.into_result().unwrap(), OutcomeStatus::Settled, None);
    }
}
