//! `zledger admin`: replicas, their signing keys, and the leadership.
//!
//! Each command starts from the region's member set and skips the steps that are done, so one that
//! was interrupted is completed by running it again.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Subcommand;
use futures_util::future::select_ok;
use serde::Serialize;
use sha2::{Digest, Sha256};
use zledger_client::api::{
    AdminAction, AdminRequest, Member, MemberSets, OutcomeStatus, ProblemCode, Status, Uuid,
};
use zledger_client::{Client, ClientConfig};
use zledger_state::rules::{MemberChangeError, derive_successor};
use zledger_types::MAX_REPLICA_COUNT;

use super::Administrator;
use crate::client::output::{format_table, print_document};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A learner is promoted once it has executed what its region had committed this long ago.
const MAX_LEARNER_DELAY: Duration = Duration::from_secs(1);
/// A learner whose height stays the same for this long is given up on. Its rejoin may take longer.
/// A new voter has as long to become ready.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);
const REPORT_INTERVAL: Duration = Duration::from_secs(5);
const LEADERSHIP_TRANSFER_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Subcommand)]
pub enum Command {
    /// Show a region's replicas and signing keys
    Members { name: String },
    /// Add a running replica as a learner, and make it a voter once it has caught up
    AddReplica {
        /// The region
        name: String,
        /// The API URL of the new replica
        url: String,
    },
    /// Remove a replica for good, with its index, signing key and certificate
    RemoveReplica {
        /// The region
        name: String,
        /// The replica's index
        index: u8,
    },
    /// Add a running replica, then remove another
    ReplaceReplica {
        /// The region
        name: String,
        /// The index of the replica to remove
        index: u8,
        /// The API URL of the new replica
        url: String,
    },
    /// Have replicas generate new signing keys, and retire their old ones
    RotateKey {
        /// The region
        name: String,
        /// The replica's index [default: each replica in turn]
        index: Option<u8>,
    },
    /// Make another replica the leader
    TransferLeadership {
        /// The region
        name: String,
        /// The index of the new leader [default: the follower with the longest log]
        index: Option<u8>,
    },
}

#[derive(Serialize)]
struct Report {
    leader: Option<u8>,
    #[serde(flatten)]
    sets: MemberSets,
}

pub async fn run(administrator: Administrator, command: Command) -> Result<()> {
    use Command::*;

    let (Members { name }
    | AddReplica { name, .. }
    | RemoveReplica { name, .. }
    | ReplaceReplica { name, .. }
    | RotateKey { name, .. }
    | TransferLeadership { name, .. }) = &command;
    ensure!(
        administrator.id.is_none(),
        "--id does not apply to a change of members, whose steps have their own ids; \
         `admin members {name}` shows how far an interrupted one got"
    );
    let mut region = Region::connect(&administrator, name).await?;
    match &command {
        Members { .. } => {}
        AddReplica { url, .. } => region.add_replica(url, None).await?,
        RemoveReplica { index, .. } => region.remove_replica(*index).await?,
        ReplaceReplica { index, url, .. } => region.add_replica(url, Some(*index)).await?,
        RotateKey { index: Some(index), .. } => region.rotate_key(*index).await?,
        RotateKey { index: None, .. } => {
            for member in region.sets.members.clone() {
                region.rotate_key(member.replica).await?;
            }
        }
        TransferLeadership { index, .. } => region.transfer_leadership(*index).await?,
    }
    if matches!(command, RemoveReplica { .. } | ReplaceReplica { .. } | RotateKey { .. }) {
        // Until then, a running client may accept the retired key's receipts.
        tokio::time::sleep(zledger_client::MAX_MEMBER_SET_AGE).await;
    }
    region.print_members().await
}

/// Returns the id of the step that promotes `new_index` in place of `old_index`. It distinguishes an
/// interrupted replacement from one that names an unrelated voter.
fn compute_promotion_id(old_index: u8, new_index: u8) -> Uuid {
    let hasher = Sha256::new_with_prefix("zledger replace-replica");
    let digest = hasher.chain_update([old_index, new_index]).finalize();
    Uuid::new_v8(*digest.first_chunk().expect("SHA-256 has 32 bytes"))
}

/// One region's members, and a client that knows all of their URLs.
struct Region<'a> {
    administrator: &'a Administrator,
    name: &'a str,
    client: Client,
    urls: Vec<String>,
    sets: MemberSets,
}

impl<'a> Region<'a> {
    async fn connect(administrator: &'a Administrator, name: &'a str) -> Result<Self> {
        let client = administrator.session.client.clone();
        let sets = client.get_member_sets(name).await?;
        Self::from_sets(administrator, name, sets)
    }

    /// Only the leader takes a change, and the cluster file may not list it.
    fn from_sets(
        administrator: &'a Administrator,
        name: &'a str,
        sets: MemberSets,
    ) -> Result<Self> {
        let session = &administrator.session;
        let mut config =
            ClientConfig::from_cluster_file(&session.cluster, &session.credential_name)?;
        let urls = config.regions.entry(name.to_owned()).or_default();
        for url in sets.members.iter().filter_map(|member| member.url.clone()) {
            urls.extend((!urls.contains(&url)).then_some(url));
        }
        let urls = urls.clone();
        let client = Client::new(&config)?.with_timeout(session.client.get_timeout());
        Ok(Self { administrator, name, client, urls, sets })
    }

    async fn add_replica(&mut self, url: &str, replaced: Option<u8>) -> Result<()> {
        let replica_client = self.client.pin_url(url)?.with_retries(true);
        let status = replica_client.get_status(self.name).await?;
        let index = status.replica;
        ensure!(
            &*status.region == self.name,
            "{url} is a replica of {}, not of {}",
            status.region,
            self.name
        );
        ensure!(replaced != Some(index), "{url} is replica {index} itself");
        let is_resumed = self.find_member(index).is_ok();
        if is_resumed {
            self.check_host_is_member(url, index, &replica_client).await?;
        }
        let promotion_id = replaced.map(|old| compute_promotion_id(old, index));
        if let Some((old, id)) = replaced.zip(promotion_id)
            && self.find_member(index).is_ok_and(|member| member.is_voter)
        {
            ensure!(
                self.send_promotion(id, index).await?,
                "{url} is replica {index}, which is a voter already and was not added in place of \
                 replica {old}; to remove that one without a replacement, use `remove-replica`"
            );
        }
        let replaced = match replaced {
            Some(old) if is_resumed && self.find_member(old).is_err() => None,
            Some(old) => Some(self.find_member(old)?.replica),
            None => None,
        };
        let is_full = self.count_voters() == MAX_REPLICA_COUNT;
        if !is_resumed {
            let removes_voter =
                replaced.is_some_and(|old| self.find_member(old).is_ok_and(|it| it.is_voter));
            ensure!(!removes_voter || self.count_voters() != 2, MemberChangeError::TwoVoters);
            ensure!(
                replaced.is_some() || !is_full,
                "{} has {MAX_REPLICA_COUNT} voters, the maximum",
                self.name
            );
            self.add_learner(index, &replica_client).await?;
        }
        if let Err(error) = self.administrator.session.record_added_replica(self.name, index, url) {
            eprintln!(
                "`region recover` finds {url} only once the cluster file lists it: {error:#}"
            );
        }
        if !self.find_member(index)?.is_voter {
            self.wait_for_learner(index, &replica_client).await?;
            if let Some(old) = replaced.filter(|_| is_full) {
                self.remove_replica(old).await?;
            }
            match promotion_id {
                Some(id) if self.send_promotion(id, index).await? => {
                    self.wait_for_next_set().await?
                }
                _ => self.send_action(AdminAction::PromoteLearner { replica: index }).await?,
            }
        }
        self.wait_until_ready(index, &replica_client).await?;
        match replaced.filter(|&old| self.find_member(old).is_ok()) {
            Some(old) => self.remove_replica(old).await,
            None => Ok(()),
        }
    }

    /// Fails unless the host at `url` gets a leader. Its peers refuse it without the key of `index`.
    async fn check_host_is_member(&self, url: &str, index: u8, client: &Client) -> Result<()> {
        let start_time = Instant::now();
        while client.get_status(self.name).await?.leader.is_none() {
            ensure!(
                start_time.elapsed() < self.client.get_timeout(),
                "{url} has index {index}, which a member of {} has already, and knows no leader. If \
                 it is another host, prepare it again with an unused index. Otherwise check its \
                 [advertise] addresses, or use `rotate-key` if it has lost its signing key",
                self.name
            );
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Returns whether the command with `id`, which may be recorded already, has promoted `replica`.
    async fn send_promotion(&self, id: Uuid, replica: u8) -> Result<bool> {
        let request = AdminRequest { id, action: AdminAction::PromoteLearner { replica } };
        match self.send_step(&request).await {
            // The id is that of another command. Another operator's promotion is no conflict.
            Err(error) if error.has_code(ProblemCode::IdConflict) => Ok(false),
            result => Ok(result?),
        }
    }

    async fn add_learner(&mut self, index: u8, replica_client: &Client) -> Result<()> {
        let enrollment = replica_client.enroll_key(self.name).await?.enrollment;
        self.send_action(AdminAction::AddLearner { enrollment })
            .await
            .with_context(|| format!("cannot add replica {index}"))
    }

    /// Waits until the learner is recovered and executes blocks as they are committed. As a voter,
    /// its signature of each head may be needed.
    async fn wait_for_learner(&self, index: u8, replica_client: &Client) -> Result<()> {
        let (mut height, mut installation, mut progressed_at) = (0, None, Instant::now());
        loop {
            let target_height = self.read_current_status().await?.height;
            let target_time = Instant::now();
            while target_time.elapsed() < MAX_LEARNER_DELAY {
                let status = replica_client.get_status(self.name).await?;
                if status.height >= target_height {
                    return Ok(());
                }
                // The height stays 0 while the learner installs a snapshot.
                let part = status.waiting_for.filter(|reason| reason.contains("installation"));
                if (status.height, &part) != (height, &installation) {
                    (height, installation) = (status.height, part);
                    progressed_at = Instant::now();
                }
                ensure!(
                    progressed_at.elapsed() < STALL_TIMEOUT,
                    "learner {index} has stayed at height {height} of {target_height} for \
                     {STALL_TIMEOUT:?}; check its [advertise] addresses, then repeat this command \
                     or remove it"
                );
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            match &installation {
                Some(reason) => eprintln!("learner {index} is waiting for {reason}"),
                None => eprintln!("learner {index} is at height {height} of {target_height}"),
            }
        }
    }

    /// Waits until the new voter is ready. During an outage that includes its copy of the other
    /// regions' accounts, whose last source may be the next replica that is removed.
    async fn wait_until_ready(&self, index: u8, replica_client: &Client) -> Result<()> {
        let (start_time, mut reported_at) = (Instant::now(), Instant::now());
        while let Some(reason) = replica_client.get_status(self.name).await?.waiting_for {
            ensure!(
                start_time.elapsed() < STALL_TIMEOUT,
                "replica {index} is a voter, but is still waiting for {reason} after \
                 {STALL_TIMEOUT:?}; repeat this command before you remove a replica"
            );
            if reported_at.elapsed() >= REPORT_INTERVAL {
                eprintln!("replica {index} is waiting for {reason}");
                reported_at = Instant::now();
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    async fn remove_replica(&mut self, index: u8) -> Result<()> {
        let is_voter = self.find_member(index)?.is_voter;
        ensure!(
            !is_voter || self.count_voters() > 1,
            "replica {index} is the only voter of {}",
            self.name
        );
        // The leader refuses it too, but only after the leadership transfer.
        ensure!(!is_voter || self.count_voters() != 3, MemberChangeError::TwoVoters);
        if self.get_leader().await? == Some(index) {
            self.transfer_leadership(None).await?;
        }
        self.send_action(AdminAction::RemoveReplica { replica: index }).await
    }

    async fn rotate_key(&mut self, index: u8) -> Result<()> {
        let url = self.find_member(index)?.url.as_deref();
        let url = url.with_context(|| format!("the URL of replica {index} is unknown"))?;
        let reply = self.client.pin_url(url)?.with_retries(true).enroll_key(self.name).await;
        let reply = reply.with_context(|| format!("replica {index} did not generate a key"))?;
        ensure!(reply.replica == index, "{url} is replica {}, not {index}", reply.replica);
        self.send_action(AdminAction::RotateKey { enrollment: reply.enrollment }).await
    }

    async fn transfer_leadership(&mut self, successor: Option<u8>) -> Result<()> {
        if let Some(index) = successor {
            ensure!(self.find_member(index)?.is_voter, "replica {index} is a learner");
        }
        let previous = self.get_leader().await?;
        if successor.is_some() && successor == previous {
            return Ok(());
        }
        self.send_action(AdminAction::TransferLeadership { replica: successor }).await?;
        let start_time = Instant::now();
        loop {
            match self.get_leader().await? {
                Some(leader)
                    if successor.map_or(previous != Some(leader), |chosen| chosen == leader) =>
                {
                    return Ok(());
                }
                leader if start_time.elapsed() >= LEADERSHIP_TRANSFER_TIMEOUT => {
                    bail!(
                        "after {LEADERSHIP_TRANSFER_TIMEOUT:?}, the leader of {} is {leader:?}",
                        self.name
                    )
                }
                _ => tokio::time::sleep(POLL_INTERVAL).await,
            }
        }
    }

    /// Records `action`, and reads the member set that results from it.
    async fn send_action(&mut self, action: AdminAction) -> Result<()> {
        let request = AdminRequest { id: Uuid::new_v4(), action };
        ensure!(
            self.send_step(&request).await?,
            "{} rejected the command{}",
            self.name,
            self.explain_rejection(&request.action)
                .map_or_else(|cause| format!(": {cause}"), |()| String::new())
        );
        match request.action {
            AdminAction::TransferLeadership { .. } => Ok(()),
            _ => self.wait_for_next_set().await,
        }
    }

    /// Returns whether `request` has settled.
    async fn send_step(&self, request: &AdminRequest) -> Result<bool, zledger_client::Error> {
        eprintln!("Sending step {}", request.id);
        let outcome = self.client.send_admin_command(self.name, request).await?;
        Ok(outcome.status == OutcomeStatus::Settled)
    }

    async fn wait_for_next_set(&mut self) -> Result<()> {
        let start_time = Instant::now();
        let mut sets = self.client.get_member_sets(self.name).await?;
        while sets.number <= self.sets.number {
            ensure!(
                start_time.elapsed() < self.client.get_timeout(),
                "the step is recorded, but member set {} is not endorsed yet; it takes effect once \
                 a majority of its voters keeps up",
                self.sets.number + 1
            );
            tokio::time::sleep(POLL_INTERVAL).await;
            sets = self.client.get_member_sets(self.name).await?;
        }
        *self = Self::from_sets(self.administrator, self.name, sets)?;
        Ok(())
    }

    /// Fails with the rule that an enrollment breaks. The chain records no more than a rejection.
    fn explain_rejection(&self, action: &AdminAction) -> Result<()> {
        use zledger_types::{LATEST_HEIGHT, MemberChange, Membership};

        let genesis =
            zledger_config::load_trust_root(&self.administrator.session.cluster.trust_root)?;
        zledger_audit::add_member_sets(&genesis, &self.sets.sets)?;
        let change = match action {
            AdminAction::AddLearner { enrollment } => {
                MemberChange::AddLearner(Box::new(zledger_audit::decode_evidence(enrollment)?))
            }
            AdminAction::RotateKey { enrollment } => {
                MemberChange::RotateKey(Box::new(zledger_audit::decode_evidence(enrollment)?))
            }
            _ => bail!("another command changed the members meanwhile"),
        };
        let region = genesis.find_region(self.name).context("the trust root lacks the region")?;
        let history = genesis.get_member_history().as_ref().clone();
        let membership = Membership { region, history, pending: None };
        Ok(derive_successor(&membership, &change, LATEST_HEIGHT).map(drop)?)
    }

    async fn get_leader(&self) -> Result<Option<u8>> {
        Ok(self.read_current_status().await?.leader)
    }

    /// Returns the status of a replica that has just answered a linearizable read. Any replica
    /// reports a status, also one that is isolated, removed or still catching up.
    async fn read_current_status(&self) -> Result<Status> {
        let read_status = async |url: &String| -> Result<Status> {
            let client = self.client.pin_url(url)?.with_retries(true);
            loop {
                client.get_member_sets(self.name).await?;
                let status = client.get_status(self.name).await?;
                if status.leader.is_some() {
                    return Ok(status);
                }
            }
        };
        Ok(select_ok(self.urls.iter().map(|url| Box::pin(read_status(url)))).await?.0)
    }

    fn count_voters(&self) -> usize {
        self.sets.members.iter().filter(|member| member.is_voter).count()
    }

    fn find_member(&self, index: u8) -> Result<&Member> {
        self.sets.members.iter().find(|member| member.replica == index).ok_or_else(|| {
            let indexes: Vec<_> = self.sets.members.iter().map(|member| member.replica).collect();
            anyhow!("{} has no replica {index}; its members are {indexes:?}", self.name)
        })
    }

    async fn print_members(self) -> Result<()> {
        let leader = self.get_leader().await?;
        let rows = self.sets.members.iter().map(|member| {
            let role = match member.is_voter {
                true if leader == Some(member.replica) => "leader",
                true => "voter",
                false => "learner",
            };
            let url = member.url.clone().unwrap_or_default();
            [member.replica.to_string(), role.to_owned(), url, member.key.clone()]
        });
        let table = format_table(["REPLICA", "ROLE", "URL", "SIGNING KEY"], rows);
        let text = format!("{}: member set {}\n{table}", self.name, self.sets.number);
        print_document(self.administrator.json, &Report { leader, sets: self.sets }, &text)
    }
}
