//! Executes one region's events again, and requires each recorded result to be the computed one.

use serde::{Deserialize, Serialize};
use zledger_merkle::Frontier;
use zledger_types::encoding::Format;
use zledger_types::{
    AdminContext, Administration, Alarm, BlockHeader, Control, Event, ExportedBlock, Genesis, Hash,
    Head, LedgerTime, LinkMode, Membership, Outcome, ProtocolVersion, Reason, RegionId, Request,
    Transfer, get_unix_ms,
};

use super::accounts::Accounts;
use super::channel::Channel;
use super::global_log::GlobalLog;
use super::keys::KeyRuns;
use super::spill::{BlockHashes, Spill};
use super::{Fault, require_rule};

/// The state of one region. Only `accounts` is large.
#[derive(Serialize, Deserialize)]
pub struct Machine {
    pub region: RegionId,
    pub headers: Frontier,
    pub event_count: u64,
    pub accounts: Accounts,
    /// One per region. The region's own stays empty.
    pub channels: Vec<Channel>,
    pub global_log: GlobalLog,
    pub keys: KeyRuns,
    /// The first alarm about each region.
    pub alarms: Vec<Alarm>,
    pub administration: Administration,
    pub membership: Membership,
    last_hash: Hash,
    time_ms: u64,
    accounts_height: u64,
}

impl Machine {
    pub fn new(genesis: &Genesis, region: RegionId) -> Self {
        Self {
            region,
            headers: Frontier::default(),
            event_count: 0,
            accounts: Accounts::default(),
            channels: genesis.region_ids().map(|_| Channel::default()).collect(),
            global_log: GlobalLog::default(),
            keys: KeyRuns::default(),
            alarms: Vec::new(),
            administration: Administration::new(genesis),
            membership: Membership::new(genesis, region),
            last_hash: genesis.id(),
            time_ms: 0,
            accounts_height: 0,
        }
    }

    /// The events of `block` must be known to match its header.
    pub fn apply_block(
        &mut self,
        genesis: &Genesis,
        block: &ExportedBlock,
        spill: &mut Spill,
    ) -> Result<(), Fault> {
        self.append_header(&block.header)?;
        let height = self.headers.size();
        let is_request = |event: &Event| matches!(event, Event::Request { .. });
        require_rule(block.events.is_sorted_by_key(|event| !is_request(event)), || {
            format!("block {height} has a request after a command")
        })?;
        for (index, event) in block.events.iter().enumerate() {
            self.apply_event(genesis, event, spill).map_err(|fault| match fault {
                Fault::Rule(cause) => {
                    let transfer = event.get_transfer().map(|it| format!(" (transfer {})", it.id));
                    let transfer = transfer.unwrap_or_default();
                    Fault::Rule(format!("block {height}, event {index}{transfer}: {cause}"))
                }
                fault => fault,
            })?;
        }
        self.channels.iter_mut().for_each(|channel| channel.final_count = None);
        self.event_count += block.events.len() as u64;
        let head = if block.header.is_signing_point {
            self.mark_signing_point(spill)?
        } else {
            Hash::default()
        };
        Ok(spill.heads.append_value(&BlockHashes { header: self.last_hash, head })?)
    }

    pub fn close_channel_batches(
        &mut self,
        keeps_unsendable: bool,
        spill: &mut Spill,
    ) -> std::io::Result<()> {
        spill.channels.iter_mut().enumerate().try_for_each(|(peer, files)| {
            let keeps_unsendable = keeps_unsendable && !self.is_channel_final(peer);
            self.channels[peer].close_channel_batches(keeps_unsendable, files)
        })
    }

    /// Returns whether the rules of protocol version 3 for a stopped channel apply to `peer`.
    fn is_channel_final(&self, peer: usize) -> bool {
        self.administration.protocol_version >= ProtocolVersion::V3
            && (self.channels[peer].is_stopped || self.channels[self.region.index()].is_stopped)
    }

    fn append_header(&mut self, header: &BlockHeader) -> Result<(), Fault> {
        let height = self.headers.size() + 1;
        if (header.region, header.height, header.previous) != (self.region, height, self.last_hash)
        {
            return Err(Fault::Hash(format!(
                "block {height} does not link to the header before it"
            )));
        }
        require_rule(header.time_ms >= self.time_ms, || {
            format!("block {height} has an earlier time than the block before it")
        })?;
        let epoch = LedgerTime::unpack(header.time_ms).epoch;
        require_rule(epoch <= self.administration.time_epoch, || {
            format!("block {height} is in time epoch {epoch}, which no recorded reset started")
        })?;
        (self.last_hash, self.time_ms) = (header.compute_hash(), header.time_ms);
        self.headers.push(self.last_hash);
        Ok(())
    }

    /// Returns the hash of the head.
    fn mark_signing_point(&mut self, spill: &mut Spill) -> Result<Hash, Fault> {
        self.close_channel_batches(
            self.administration.protocol_version >= ProtocolVersion::V2,
            spill,
        )?;
        if std::mem::take(&mut self.accounts.is_changed) {
            self.accounts_height = self.headers.size();
        }
        let head = Head {
            region: self.region,
            blocks: self.headers.head(),
            time_ms: self.time_ms,
            accounts_height: self.accounts_height,
            totals: self.accounts.totals.clone(),
            channels: self.channels.iter().map(Channel::summarize).collect(),
            checkpoints: self.global_log.tree.head(),
        };
        Ok(head.compute_hash())
    }

    fn apply_event(
        &mut self,
        genesis: &Genesis,
        event: &Event,
        spill: &mut Spill,
    ) -> Result<(), Fault> {
        match *event {
            Event::Request { ref request, outcome } => {
                if let Some(key) = request.get_key() {
                    self.keys.insert(key, &mut spill.keys)?;
                }
                let expected = self.execute_request(genesis, request, spill)?;
                require_rule(outcome == expected, || {
                    format!("the outcome is {outcome:?}; expected {expected:?}")
                })
            }
            Event::Decision { sequence, ref transfer, refusal } => {
                let peer = self.require_peer(transfer.debit_account.region())?;
                require_rule(transfer.credit_account.region() == self.region, || {
                    "the credit account is in another region".into()
                })?;
                require_rule(!self.is_channel_final(peer), || "the channel is stopped".into())?;
                self.channels[peer].add_decision(
                    sequence,
                    transfer,
                    refusal,
                    &mut spill.channels[peer],
                )?;
                let expected =
                    self.accounts.credit_transfer(transfer, get_unix_ms(self.time_ms)).err();
                require_rule(refusal == expected, || {
                    format!("the refusal is {refusal:?}; expected {expected:?}")
                })
            }
            Event::Release { destination, first_sequence, count } => {
                require_rule(count > 0, || "the release is empty".into())?;
                (0..count.into()).try_for_each(|offset| {
                    self.end_hold(destination, first_sequence.saturating_add(offset), None, spill)
                        .map(drop)
                })
            }
            Event::Refund { sequence, ref transfer, reason } => {
                let held =
                    self.end_hold(transfer.credit_account.region(), sequence, Some(reason), spill)?;
                require_rule(held == **transfer, || {
                    format!("the refund differs from hold {sequence}")
                })
            }
            Event::Control(ref control) => self.apply_control(genesis, control, spill),
        }
    }

    fn execute_request(
        &mut self,
        genesis: &Genesis,
        request: &Request,
        spill: &mut Spill,
    ) -> Result<Outcome, Fault> {
        let accounts = &mut self.accounts;
        let result = match request {
            Request::Transfer(transfer) if transfer.credit_account.region() == self.region => {
                let version = self.administration.protocol_version;
                accounts.settle_transfer(transfer, get_unix_ms(self.time_ms), version)
            }
            Request::Transfer(transfer) => return self.hold_transfer(transfer, spill),
            Request::OpenAccount(id, currency) if id.region() == self.region => {
                accounts.open_account(*id, *currency)
            }
            Request::OpenAccount(..) => Err(Reason::AccountNotFound),
            Request::ChangeAccount(change) => accounts.change_status(change),
            Request::Issue(it) => accounts.issue_money(it.currency, &[(it.account, it.amount)]),
            Request::IssueBulk(it) => accounts.issue_money(it.currency, &it.items),
            Request::Redeem(change) => accounts.redeem_money(change),
            Request::Administer(request) => {
                let (region, height, time_ms) =
                    (self.region, self.headers.size(), get_unix_ms(self.time_ms));
                let context = AdminContext { genesis, region, height, time_ms };
                self.administration.apply(context, request).and_then(|next| {
                    self.membership.execute_action(&request.action, height)?;
                    self.administration = next;
                    Ok(())
                })
            }
        };
        Ok(result.map_or_else(Outcome::Rejected, |()| Outcome::Settled))
    }

    fn hold_transfer(&mut self, transfer: &Transfer, spill: &mut Spill) -> Result<Outcome, Fault> {
        let peer = transfer.credit_account.region().index();
        let Some(channel) = self.channels.get_mut(peer) else {
            return Ok(Outcome::Rejected(Reason::AccountNotFound));
        };
        if let Err(reason) = self.accounts.hold_transfer(transfer) {
            return Ok(Outcome::Rejected(reason));
        }
        Ok(Outcome::Held {
            sequence: channel.add_hold(
                transfer,
                get_unix_ms(self.time_ms),
                self.administration.protocol_version,
                &mut spill.channels[peer],
            )?,
        })
    }

    fn end_hold(
        &mut self,
        destination: RegionId,
        sequence: u64,
        refusal: Option<Reason>,
        spill: &mut Spill,
    ) -> Result<Transfer, Fault> {
        let peer = self.require_peer(destination)?;
        let has_final_head = self.channels[peer].final_count.is_some();
        require_rule(has_final_head || !self.is_channel_final(peer), || {
            "the channel is stopped, and the block has no final head".into()
        })?;
        let has_unique_numbers = !(has_final_head && self.channels[self.region.index()].is_stopped);
        let spill = &mut spill.channels[peer];
        let transfer =
            self.channels[peer].end_hold(sequence, refusal, has_unique_numbers, spill)?;
        self.accounts.end_hold(&transfer, refusal.is_some());
        Ok(transfer)
    }

    fn apply_control(
        &mut self,
        genesis: &Genesis,
        control: &Control,
        spill: &mut Spill,
    ) -> Result<(), Fault> {
        let height = self.headers.size();
        match control {
            Control::RecordHeads { head, dependencies } => {
                let peer = self.require_peer(head.head.region)?;
                self.channels[peer].record_anchor(&head.head, self.region);
                for certified in dependencies.iter().chain([head]) {
                    spill.recorded_heads.append_value(&(height, certified))?;
                }
            }
            Control::RecordFinalHead(certified) => {
                let peer = self.require_peer(certified.head.region)?;
                let final_count = certified.head.find_final_count(self.region);
                require_rule(final_count.is_some() && self.is_channel_final(peer), || {
                    "a final head requires that both regions have stopped the channel".into()
                })?;
                self.channels[peer].final_count = final_count;
                spill.recorded_heads.append_value(&(height, certified))?;
            }
            Control::WriteGlobalLog { first_index, entries, .. } => {
                self.global_log.write_entries(*first_index, entries)?;
            }
            Control::CommitGlobalLog(index) => {
                for checkpoint in self.global_log.commit_entries(genesis, *index)? {
                    spill.checkpoints.append_value(&(height, checkpoint))?;
                }
            }
            Control::RaiseAlarm(alarm) => {
                let channel = self.channels.get_mut(alarm.region.index());
                let channel =
                    channel.ok_or_else(|| Fault::Rule("the alarm names no region".into()))?;
                if !std::mem::replace(&mut channel.is_stopped, true) {
                    self.alarms.push(Alarm::clone(alarm));
                }
            }
            Control::RecordAttestation(it) => {
                let is_valid = it.statement.region == self.region
                    && it.verify(&self.membership.history).is_ok();
                require_rule(is_valid, || {
                    "the disk attestation is not signed by the region".into()
                })?;
            }
            Control::RecordMemberSet(endorsed) => {
                require_rule(self.membership.record_set(endorsed).is_some(), || {
                    "the member set is not the next one, or is not endorsed".into()
                })?;
            }
            Control::SetLinkState(peer, state) => {
                let peer = self.require_peer(*peer)?;
                let is_autonomous = state.mode == LinkMode::Autonomous;
                self.channels[peer].send_limit = is_autonomous.then_some(state.target_count);
            }
            &Control::CountDownDrainLimits(elapsed_ms) => {
                let get_count = |source: RegionId| self.channels[source.index()].decided_count;
                self.administration.count_down_drain_limits(elapsed_ms, get_count);
            }
            Control::RecordDebitedBanks(peer, banks) => {
                self.require_peer(*peer)?;
                self.administration.record_debited_banks(*peer, banks);
            }
            Control::SetGlobalBase(_) | Control::SetReadableCheckpoint(_) => {}
        }
        Ok(())
    }

    /// Returns the index of the channel with `peer`.
    fn require_peer(&self, peer: RegionId) -> Result<usize, Fault> {
        let is_peer = peer != self.region && peer.index() < self.channels.len();
        require_rule(is_peer, || format!("region {peer} is not a peer")).map(|()| peer.index())
    }
}
