//! Executes one region's events again, and requires each recorded result to be the computed one.

mod rebuild;
mod state_roots;
mod verdicts;

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zledger_merkle::Frontier;
use zledger_types::encoding::Format;
use zledger_types::{
    AdminAction, AdminRequest, Administration, Alarm, AlarmKind, BlockHeader, CertifiedHead,
    Concealment, Control, Event, ExportedBlock, Genesis, Hash, Head, LedgerTime, Membership,
    Outcome, ProtocolVersion, Reason, RegionId, Request, Stream, Transfer, get_unix_ms,
};

use self::state_roots::StateRoots;
use super::accounts::Accounts;
use super::channel::{Channel, Ending, EndingCause};
use super::global_log::GlobalLog;
use super::keys::KeyRuns;
use super::spill::{BlockHashes, Spill};
use super::{Fault, require_rule};
use crate::FindingKind;
use crate::record_file::RecordFile;
use crate::rules::{self, BlockRules};

/// The state of one region. Only `accounts` is large. [`Self::save_extension`] stores the fields
/// that the derived layout skips.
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
    /// The first alarm about each region, unless a readmission has resolved it.
    pub alarms: Vec<Alarm>,
    /// Whether the region has left diverged checkpoints, after which it approves no readmission.
    #[serde(skip)]
    has_global_base: bool,
    pub administration: Administration,
    pub membership: Membership,
    #[serde(skip)]
    pub roots: StateRoots,
    /// In a rebuild, [`Self::compute_backed_supply`] at its start.
    #[serde(skip)]
    backed_supply: rebuild::Supply,
    /// What each replayed rebuild has listed, by epoch.
    #[serde(skip)]
    pub lost_writes: std::collections::BTreeMap<u32, Vec<zledger_types::LostWrite>>,
    /// The first fault of each kind after which the replay can continue.
    #[serde(skip)]
    pub faults: Vec<(FindingKind, String)>,
    last_hash: Hash,
    pub time_ms: u64,
    accounts_height: u64,
}

impl Machine {
    pub fn new(genesis: &Genesis, region: RegionId) -> Self {
        let administration = rules::create_administration(genesis);
        Self {
            region,
            headers: Frontier::default(),
            event_count: 0,
            accounts: Accounts::default(),
            channels: genesis
                .region_ids()
                .map(|_| Channel::new(administration.protocol_version))
                .collect(),
            global_log: GlobalLog::default(),
            keys: KeyRuns::default(),
            alarms: Vec::new(),
            has_global_base: false,
            administration,
            membership: Membership::new(genesis, region),
            roots: StateRoots::default(),
            backed_supply: Default::default(),
            lost_writes: Default::default(),
            faults: Vec::new(),
            last_hash: genesis.id(),
            time_ms: 0,
            accounts_height: 0,
        }
    }

    /// Appends the fields that the derived layout, which is that of release 0.3, skips.
    pub fn save_extension(&self, file: &mut RecordFile) -> std::io::Result<()> {
        file.append_value(&(
            self.has_global_base,
            &self.roots,
            &self.backed_supply,
            &self.lost_writes,
            &self.faults,
        ))?;
        self.channels.iter().try_for_each(|channel| channel.save_extension(file))
    }

    /// Reads the records of [`Self::save_extension`] at `offset`, and advances that.
    pub fn load_extension(&mut self, file: &RecordFile, offset: &mut u64) -> std::io::Result<()> {
        (self.has_global_base, self.roots, self.backed_supply, self.lost_writes, self.faults) =
            file.read_value(offset)?;
        self.channels.iter_mut().try_for_each(|channel| channel.load_extension(file, offset))
    }

    /// The events of `block` must be known to match its header.
    pub fn apply_block(
        &mut self,
        genesis: &Genesis,
        block: &ExportedBlock,
        spill: &mut Spill,
    ) -> Result<(), Fault> {
        self.check_rebuild_base(block)?;
        self.append_header(&block.header)?;
        let height = self.headers.size();
        let is_request = |event: &Event| {
            matches!(
                event,
                Event::Request { .. } | Event::Cancellation { reason: Reason::Cancelled, .. }
            )
        };
        require_rule(block.events.is_sorted_by_key(|event| !is_request(event)), || {
            format!("block {height} has a request after a command")
        })?;
        if let Some(cause) = rules::find_forged_command(&block.events) {
            self.record_fault(FindingKind::RuleViolation, format!("block {height}: {cause}"));
        }
        for (index, event) in block.events.iter().enumerate() {
            self.check_details(event)?;
            let result = self.check_batch_proof(&block.events[index..]);
            result.and_then(|()| self.apply_event(genesis, event, spill)).map_err(|fault| {
                match fault {
                    Fault::Rule(cause) => {
                        let transfer = event
                            .get_transfer()
                            .map(|transfer| format!(" (transfer {})", transfer.id));
                        let transfer = transfer.unwrap_or_default();
                        Fault::Rule(format!("block {height}, event {index}{transfer}: {cause}"))
                    }
                    fault => fault,
                }
            })?;
            if let Event::Control(control) = event
                && let Control::RecordFinalHead(certified) = &**control
            {
                self.record_closure(certified, block.events.get(index + 1));
            }
        }
        self.channels.iter_mut().for_each(|channel| channel.cause = EndingCause::Stream);
        self.event_count += block.events.len() as u64;
        let head =
            block.header.is_signing_point.then(|| self.mark_signing_point(spill)).transpose()?;
        self.extend_roots(block, head.as_ref());
        let head = head.map_or_else(Hash::default, |head| head.compute_hash());
        Ok(spill.heads.append_value(&BlockHashes { header: self.last_hash, head })?)
    }

    fn record_fault(&mut self, kind: FindingKind, detail: String) {
        if self.faults.iter().all(|(known, _)| *known != kind) {
            self.faults.push((kind, detail));
        }
    }

    /// Both forms of details have the same hash, but a chain has only the open one. Without it, the
    /// channel batches of a cross-region transfer cannot be recomputed.
    fn check_details(&mut self, event: &Event) -> Result<(), Fault> {
        let Some(transfer) = event.get_transfer().filter(|it| it.has_concealed_details()) else {
            return Ok(());
        };
        let detail = format!(
            "block {}: the details of transfer {} were replaced by their digest",
            self.headers.size(),
            transfer.id
        );
        if !matches!(event, Event::Request { outcome: Outcome::Settled | Outcome::Rejected(_), .. })
        {
            return Err(Fault::Hash(detail));
        }
        self.record_fault(FindingKind::HashMismatch, detail);
        Ok(())
    }

    fn close_channel_batches(
        &mut self,
        keeps_unsendable: bool,
        spill: &mut Spill,
    ) -> std::io::Result<()> {
        spill.channels.iter_mut().enumerate().try_for_each(|(peer, files)| {
            let keeps_unsendable = keeps_unsendable && !self.is_channel_final(peer);
            self.channels[peer].close_channel_batches(keeps_unsendable, files)
        })
    }

    /// Writes the holds and decisions that are in no closed channel batch at the end of the export.
    pub fn spill_open_channel_batches(&mut self, spill: &mut Spill) -> std::io::Result<()> {
        self.channels.iter_mut().zip(&mut spill.channels).try_for_each(|(channel, files)| {
            channel.close_channel_batch(Stream::Holds, files)?;
            channel.close_channel_batch(Stream::Outcomes, files)
        })
    }

    /// Returns whether the rules of protocol version 3 for a stopped channel apply to `peer`.
    fn is_channel_final(&self, peer: usize) -> bool {
        self.administration.protocol_version >= ProtocolVersion::V3
            && (self.channels[peer].is_stopped || self.channels[self.region.index()].is_stopped)
    }

    /// A final head either starts a delivery of final outcomes, whose first ending is `next_event`,
    /// or states that the peer has closed the channel.
    fn record_closure(&mut self, certified: &Arc<CertifiedHead>, next_event: Option<&Event>) {
        let destination = match next_event {
            Some(Event::Release { destination, .. } | Event::Skip { destination, .. }) => {
                Some(*destination)
            }
            Some(Event::Refund { transfer, .. }) => Some(transfer.credit_account.region()),
            _ => None,
        };
        let closure = &mut self.channels[certified.head.region.index()].closure;
        match destination == Some(certified.head.region) {
            true => closure.final_head = Some(certified.clone()),
            false => closure.has_peer_closed = true,
        }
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
        if epoch > LedgerTime::unpack(self.time_ms).epoch {
            rules::start_time_epoch(&mut self.administration, get_unix_ms(header.time_ms));
        }
        (self.last_hash, self.time_ms) = (header.compute_hash(), header.time_ms);
        self.headers.push(self.last_hash);
        Ok(())
    }

    fn mark_signing_point(&mut self, spill: &mut Spill) -> Result<Head, Fault> {
        self.close_channel_batches(
            self.administration.protocol_version >= ProtocolVersion::V2,
            spill,
        )?;
        if std::mem::take(&mut self.accounts.is_changed) {
            self.accounts_height = self.headers.size();
        }
        Ok(self.compute_head())
    }

    fn compute_head(&self) -> Head {
        Head {
            region: self.region,
            blocks: self.headers.head(),
            time_ms: self.time_ms,
            accounts_height: self.accounts_height,
            readmissions: rules::summarize_readmissions(&self.administration.readmissions),
            concealment: (self.administration.head_secret)
                .map(|secret| Concealment::derive_salt(secret, self.headers.size())),
            totals: self.accounts.totals.clone(),
            channels: self.channels.iter().map(Channel::summarize).collect(),
            checkpoints: self.global_log.tree.head(),
        }
    }

    /// If the first of `events` starts a run with a shared leaf, requires that run to be a whole
    /// batch of one source. Otherwise a receipt could prove a decision that the export omits.
    fn check_batch_proof(&self, events: &[Event]) -> Result<(), Fault> {
        let [Event::Decision { transfer, batch_proof: Some(proof), .. }, ..] = events else {
            return Ok(());
        };
        require_rule(self.administration.protocol_version >= ProtocolVersion::V4, || {
            "decisions share a leaf before protocol version 4".into()
        })?;
        let source = transfer.debit_account.region();
        let mut transfers = events.iter().take(proof.run_length as usize).map(Event::get_transfer);
        let is_whole_batch = proof.run_length == proof.batch_size
            && transfers.all(|it| it.is_some_and(|it| it.debit_account.region() == source));
        require_rule(is_whole_batch, || {
            "the decisions that share its leaf are not a whole batch of one source".into()
        })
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
                let expected = match self.is_rebuilding() {
                    true => self.repeat_request(genesis, request, spill)?,
                    false => self.execute_request(genesis, request, spill)?,
                };
                require_rule(outcome == expected, || {
                    format!("the outcome is {outcome:?}; expected {expected:?}")
                })
            }
            Event::Decision { sequence, ref transfer, refusal, .. } => {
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
                if self.administration.readmissions.dictated_outcomes.is_some() {
                    return self.repeat_decision(sequence, transfer, refusal);
                }
                let time_ms = get_unix_ms(self.time_ms);
                let counts = &self.administration.readmissions.refused_counts;
                let count = counts.get(&transfer.debit_account.region());
                let is_abandoned = count.is_some_and(|&count| sequence < count);
                // A mask is no event, so the source's history must show the cancellation.
                let is_masked = match refusal {
                    Some(Reason::DeadlineExpired) => {
                        is_abandoned
                            || self
                                .accounts
                                .check_payee(transfer, time_ms, &self.administration)
                                .err()
                                != refusal
                    }
                    _ => refusal == Some(Reason::Cancelled),
                };
                if is_masked {
                    return Ok(spill.channels[peer].masked.append_value(&sequence)?);
                }
                let expected = match is_abandoned {
                    true => Some(Reason::ChannelStopped),
                    false => {
                        self.accounts.credit_transfer(transfer, time_ms, &self.administration).err()
                    }
                };
                require_rule(refusal == expected, || {
                    format!("the refusal is {refusal:?}; expected {expected:?}")
                })
            }
            Event::Release { destination, first_sequence, count }
            | Event::Skip { destination, first_sequence, count } => {
                require_rule(count > 0, || "the range of holds is empty".into())?;
                let is_skip = matches!(event, Event::Skip { .. });
                let ending = if is_skip { Ending::Skip } else { Ending::Release };
                (0..count.into()).try_for_each(|offset| {
                    self.end_hold(destination, first_sequence.saturating_add(offset), ending, spill)
                        .map(drop)
                })
            }
            Event::Refund { sequence, ref transfer, reason } => {
                let held = self.end_hold(
                    transfer.credit_account.region(),
                    sequence,
                    Ending::Refund(reason),
                    spill,
                )?;
                require_rule(held == **transfer, || {
                    format!("the refund differs from hold {sequence}")
                })
            }
            Event::Cancellation { sequence, ref transfer, reason } => {
                let is_overdue = self.is_rebuilding()
                    || transfer
                        .deadline_ms
                        .is_some_and(|deadline_ms| deadline_ms < get_unix_ms(self.time_ms));
                let is_justified = reason == Reason::Cancelled
                    || (reason == Reason::DeadlineExpired && is_overdue);
                require_rule(is_justified, || {
                    format!("hold {sequence} cannot end for {reason:?}")
                })?;
                require_rule(self.can_cancel(sequence, transfer), || {
                    format!("hold {sequence} is cancelled, but has ended or may have been sent")
                })?;
                let peer = transfer.credit_account.region().index();
                self.channels[peer].cancel_hold(
                    sequence,
                    transfer,
                    reason,
                    &mut spill.channels[peer],
                )?;
                self.accounts.end_hold(transfer, true);
                Ok(())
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
                accounts
                    .settle_transfer(transfer, get_unix_ms(self.time_ms), &self.administration)
                    .map_err(|reason| rules::select_rejection(transfer, reason))
            }
            Request::Transfer(transfer) => return self.hold_transfer(transfer, spill),
            Request::OpenAccount(id, currency) if id.region() == self.region => {
                accounts.open_account(*id, *currency, &self.administration)
            }
            Request::OpenAccount(..) => Err(Reason::AccountNotFound),
            Request::ChangeAccount(_)
            | Request::Issue(_)
            | Request::IssueBulk(_)
            | Request::Redeem(_)
            | Request::Attributed(_) => self.execute_attributable_request(genesis, request),
            Request::Cancel(hold) => {
                require_rule(!self.can_cancel(hold.sequence, &hold.transfer), || {
                    format!("the request to cancel hold {} has no cancellation", hold.sequence)
                })?;
                Err(Reason::TooLate)
            }
            Request::Administer(request) => self.execute_command(genesis, request),
        };
        Ok(result.map_or_else(Outcome::Rejected, |()| Outcome::Settled))
    }

    fn execute_attributable_request(
        &mut self,
        genesis: &Genesis,
        request: &Request,
    ) -> Result<(), Reason> {
        let (rules, is_rebuilding) = (self.create_rules(genesis), self.is_rebuilding());
        let accounts = &mut self.accounts;
        let mut post = || match request.get_operation() {
            Request::ChangeAccount(change) => accounts.change_status(change),
            Request::Issue(issuance) => {
                accounts.issue_money(issuance.currency, &[(issuance.account, issuance.amount)])
            }
            Request::IssueBulk(issuance) => {
                accounts.issue_money(issuance.currency, &issuance.items)
            }
            Request::Redeem(change) => accounts.redeem_money(change),
            other => unreachable!("{other:?} does not decode as an attributed operation"),
        };
        match is_rebuilding {
            true => post(),
            false => rules.execute_with_approval(&mut self.administration, request, post),
        }
    }

    fn execute_command(&mut self, genesis: &Genesis, request: &AdminRequest) -> Result<(), Reason> {
        let rules = self.create_rules(genesis);
        let record_count = self.administration.readmissions.records.len();
        rules.execute_command(&mut self.administration, &mut self.membership, request)?;
        if let AdminAction::ApproveReadmission(approved) = &request.action
            && self.administration.readmissions.records.len() > record_count
        {
            self.resolve_alarm(approved.region);
        }
        if let AdminAction::DeclareLoss { region, .. } = request.action {
            self.record_alarm(&Alarm::create_unproven(region, AlarmKind::Lost));
        }
        if self.administration.protocol_version >= ProtocolVersion::V4 {
            // Only the activation finds a channel that does not defer its leaves.
            let channels = self.channels.iter_mut().enumerate();
            for (index, channel) in channels.filter(|(_, channel)| !channel.defers_leaves) {
                channel.defers_leaves = true;
                channel.needs_confirmation = index != self.region.index();
            }
        }
        Ok(())
    }

    fn record_alarm(&mut self, alarm: &Alarm) {
        if !std::mem::replace(&mut self.channels[alarm.region.index()].is_stopped, true) {
            self.alarms.push(alarm.clone());
        }
    }

    fn create_rules<'a>(&self, genesis: &'a Genesis) -> BlockRules<'a> {
        BlockRules {
            genesis,
            region: self.region,
            height: self.headers.size(),
            unix_ms: get_unix_ms(self.time_ms),
            has_global_base: self.has_global_base,
            has_alarm: std::array::from_fn(|index| {
                self.channels.get(index).is_some_and(|it| it.is_stopped)
            }),
            open_ends: std::array::from_fn(|index| {
                let channel = self.channels.get(index)?;
                (channel.resolved_count < channel.sent_count).then_some(channel.sent_count)
            }),
        }
    }

    fn hold_transfer(&mut self, transfer: &Transfer, spill: &mut Spill) -> Result<Outcome, Fault> {
        let peer = transfer.credit_account.region().index();
        let Some(channel) = self.channels.get_mut(peer) else {
            return Ok(Outcome::Rejected(Reason::AccountNotFound));
        };
        if let Err(reason) = self.accounts.hold_transfer(transfer, &self.administration) {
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

    fn can_cancel(&self, sequence: u64, transfer: &Transfer) -> bool {
        let channel = self.channels.get(transfer.credit_account.region().index());
        self.administration.protocol_version >= ProtocolVersion::V4
            && !self.channels[self.region.index()].is_stopped
            && channel.is_some_and(|channel| channel.can_cancel(sequence))
    }

    fn apply_control(
        &mut self,
        genesis: &Genesis,
        control: &Control,
        spill: &mut Spill,
    ) -> Result<(), Fault> {
        let height = self.headers.size();
        match control {
            Control::Rebuild(step) => self.apply_rebuild_step(genesis, step, spill)?,
            Control::AdoptReadmission(adoption) => {
                let is_valid =
                    self.create_rules(genesis).accept_adoption(&mut self.administration, adoption);
                require_rule(is_valid, || "the heads prove no majority for a new epoch".into())?;
                self.resolve_alarm(adoption.start.region);
                for certified in &adoption.heads {
                    spill.recorded_heads.append_value(&(height, certified))?;
                }
            }
            Control::RecordHeads { head, dependencies } => {
                let peer = self.require_peer(head.head.region)?;
                let epoch = rules::find_epoch(&self.administration.readmissions, head.head.region);
                require_rule(head.head.get_epoch() == epoch, || {
                    format!("the head is not of the approved epoch {epoch}")
                })?;
                if epoch > 0 && !self.channels[peer].has_recorded_head() {
                    self.reopen_channel(&head.head);
                }
                self.channels[peer].record_recorded_head(&head.head, self.region);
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
                self.channels[peer].cause = EndingCause::FinalHead(final_count.unwrap_or(0));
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
                let has_region = alarm.region.index() < self.channels.len();
                require_rule(has_region, || "the alarm names no region".into())?;
                self.record_alarm(alarm);
            }
            Control::RecordAttestation(attestation) => {
                let is_valid = attestation.statement.region == self.region
                    && attestation.verify(&self.membership.history).is_ok();
                require_rule(is_valid, || {
                    "the disk attestation is not signed by the region".into()
                })?;
            }
            Control::RecordMemberSet(endorsed) => {
                let is_valid =
                    rules::accept_member_set(&mut self.membership, &self.administration, endorsed);
                require_rule(is_valid, || {
                    "the member set is not the next one, or is not endorsed".into()
                })?;
            }
            Control::SetLinkState(peer, state) => {
                let peer = self.require_peer(*peer)?;
                self.channels[peer].send_limit = rules::compute_send_limit(state);
            }
            &Control::CountDownDrainLimits(elapsed_ms) => {
                let get_count = |source: RegionId| self.channels[source.index()].decided_count;
                rules::count_down_drain_limits(&mut self.administration, elapsed_ms, get_count);
            }
            Control::RecordDebitedBanks(peer, banks) => {
                self.require_peer(*peer)?;
                rules::record_debited_banks(&mut self.administration, *peer, banks);
            }
            Control::RecordStateRoot(certified) => {
                let set = rules::find_signing_set(&self.membership, certified.root.height);
                certified
                    .verify(genesis.id(), set)
                    .map_err(|error| Fault::Rule(error.to_string()))?;
                self.roots.check_record(&certified.root)?;
            }
            Control::StopLocalWrites => {
                require_rule(rules::stop_local_writes(&mut self.administration), || {
                    "`StopLocalWrites` requires protocol version 4".into()
                })?;
            }
            &Control::SetHeadSecret(secret) => {
                let settings = &mut self.administration;
                let is_first = settings.head_secret.replace(secret).is_none();
                require_rule(is_first && settings.protocol_version >= ProtocolVersion::V4, || {
                    "the secret of the heads is set twice, or before protocol version 4".into()
                })?;
            }
            &Control::CiteVerdict(destination) => self.cite_verdict(destination)?,
            Control::CaptureState { .. } => {}
            Control::SetHeadConfirmed(peer, is_confirmed) => {
                let peer = self.require_peer(*peer)?;
                self.channels[peer].needs_confirmation = !is_confirmed;
            }
            Control::SetGlobalBase(base) => self.has_global_base |= base.number > 0,
            Control::SetReadableCheckpoint(_) => {}
        }
        Ok(())
    }

    /// Returns the index of the channel with `peer`.
    fn require_peer(&self, peer: RegionId) -> Result<usize, Fault> {
        let is_peer = peer != self.region && peer.index() < self.channels.len();
        require_rule(is_peer, || format!("region {peer} is not a peer")).map(|()| peer.index())
    }
}
