//! The outcome and the effect of each operator's command.

use std::sync::Arc;

use zledger_types::{
    AdminAction, AdminRequest, Administration, BankId, DirectoryChange, DrainLimit, Limit,
    LimitChange, LinkSettings, Membership, ProtocolVersion, Reason, RegionId,
};

use super::{
    BlockRules, DAY_MS, MAX_BANK_NUMBER, credentials, drain, members, readmissions, require,
    require_valid, senders,
};

pub(super) const MAX_TIME_RESET_COUNT: u16 = 8191;
const MAX_LIMIT_VALUE: u64 = 1_000_000_000_000;
const MIN_PEAK_WRITES_PER_SECOND: u64 = 10_000;

impl BlockRules<'_> {
    /// Executes `request`. After a rejection, nothing has changed.
    pub fn execute_command(
        &self,
        settings: &mut Administration,
        membership: &mut Membership,
        request: &AdminRequest,
    ) -> Result<(), Reason> {
        let AdminRequest { operator, action, .. } = request;
        require(!settings.credentials.revoked.contains_key(operator), Reason::CredentialRevoked)?;
        require_valid(match action {
            AdminAction::ActivateProtocolVersion(version) => settings.protocol_version <= *version,
            _ => action.get_version() <= settings.protocol_version,
        })?;
        senders::evaluate_command_sender(settings, *operator, action)?;
        self.execute_action(settings, membership, request)?;
        drain::convert_drain_limits(settings, self.unix_ms);
        settings.changed_height = self.height;
        Ok(())
    }

    fn execute_action(
        &self,
        settings: &mut Administration,
        membership: &mut Membership,
        request: &AdminRequest,
    ) -> Result<(), Reason> {
        let (sender, height) = (request.operator, self.height);
        match request.action {
            AdminAction::SetLinkSettings(link) => {
                require_valid(are_link_settings_valid(&link))?;
                settings.link = Some(link);
            }
            AdminAction::LimitDrain { source, transfers_per_second, duration_ms } => {
                require_valid(duration_ms <= DAY_MS)?;
                let expires_at_ms = self.unix_ms + duration_ms;
                for peer in self.select_peers(source)? {
                    settings
                        .drain_limits
                        .insert(peer, DrainLimit { transfers_per_second, expires_at_ms });
                }
            }
            AdminAction::ResumeDrain(source) => {
                for peer in self.select_peers(source)? {
                    settings.drain_limits.remove(&peer);
                    settings.drain_countdowns.remove(&peer);
                }
            }
            AdminAction::IssueCredential { credential, ref record, replaces } => {
                let table = &mut settings.credentials;
                credentials::evaluate_issuance(table, sender, credential, record, replaces)?;
                table.issued.insert(credential, record.clone());
                if let Some(replaced) = replaces {
                    table.revoked.entry(replaced).or_insert(height);
                }
            }
            AdminAction::RevokeCredential(credential) => {
                credentials::evaluate_revocation(&settings.credentials, sender, credential)?;
                settings.credentials.revoked.entry(credential).or_insert(height);
            }
            AdminAction::ChangeDirectory(ref changes) => {
                let used = self.evaluate_directory_approval(settings, changes, sender)?;
                settings.directory = Some(Arc::new(self.derive_directory(settings, changes)?));
                settings.approvals.open.retain(|it| Some(&it.subject) != used.as_ref());
                settings.debit_scopes.extend(changes.iter().filter_map(|change| match *change {
                    DirectoryChange::SetDebitScope(bank, scope) => Some((bank, scope)),
                    _ => None,
                }));
            }
            AdminAction::ChangeMembers(ref change) => {
                let successor = members::derive_set(membership, change, height);
                membership.pending = Some(successor.ok_or(Reason::InvalidCommand)?);
            }
            AdminAction::TransferLeadership(replica) => {
                require_valid(
                    replica.is_none_or(|replica| members::is_voter(membership, replica)),
                )?;
            }
            AdminAction::ActivateProtocolVersion(version) => {
                let previous = std::mem::replace(&mut settings.protocol_version, version);
                settings.has_resumed_local_writes &=
                    previous >= ProtocolVersion::V4 || version < ProtocolVersion::V4;
                if previous < ProtocolVersion::V5 && ProtocolVersion::V5 <= version {
                    settings.version_5_height = height;
                }
            }
            AdminAction::ResetTime => {
                require_valid(settings.time_epoch < MAX_TIME_RESET_COUNT)?;
                (settings.time_epoch, settings.drain_limits) = (settings.time_epoch + 1, [].into());
                settings.drain_countdowns.clear();
            }
            AdminAction::RecordInitialCredentials(ref listed) => {
                credentials::evaluate_listing(&settings.credentials, sender, listed)?;
                credentials::record_initial(&mut settings.credentials, listed);
                settings.listing_height = settings.listing_height.or(Some(height));
            }
            AdminAction::SetLimits(ref change) => set_limits(settings, change)?,
            AdminAction::ResumeLocalWrites => settings.has_resumed_local_writes = true,
            AdminAction::SetRecoveryQuorum(voter_count) => {
                require_valid(matches!(voter_count, None | Some(6..=9)))?;
                settings.recovery_quorum = voter_count;
            }
            AdminAction::Approve(ref subject) => self.add_approval(settings, subject, sender)?,
            AdminAction::SetApprovalThreshold(change) => {
                self.change_threshold(settings, change, sender)?;
            }
            AdminAction::SetDetour { peer, is_allowed } => {
                for peer in self.select_peers(peer)? {
                    settings.detours.insert(peer, is_allowed);
                }
            }
            AdminAction::SetSuspension { bank, is_suspended } => {
                require(self.is_member_bank(settings, bank), Reason::BankNotFound)?;
                settings.suspended_banks.retain(|&other| other != bank);
                settings.suspended_banks.extend(is_suspended.then_some(bank));
            }
            AdminAction::ApproveReadmission(ref approved) => {
                require_valid(self.can_readmit(approved.region))?;
                require_valid(self.accept_readmission(
                    &mut settings.readmissions,
                    approved,
                    sender,
                ))?;
            }
            AdminAction::DecideHolds(ref verdict) => {
                self.record_verdict(settings, verdict, sender)?;
            }
            AdminAction::DeclareLoss { region, ref justification } => {
                require_valid(self.is_peer(region) && readmissions::is_text_valid(justification))?;
                let epoch = readmissions::find_epoch(&settings.readmissions, region);
                settings.readmissions.declared_epochs.insert(region, epoch);
            }
            AdminAction::ClearShortfalls { ref transfers, ref justification } => {
                readmissions::remove_shortfalls(
                    &mut settings.readmissions,
                    transfers,
                    justification,
                )?;
            }
        }
        Ok(())
    }

    /// Returns the peer that a command names, or all peers if it names none.
    fn select_peers(&self, named: Option<RegionId>) -> Result<Vec<RegionId>, Reason> {
        match named {
            Some(peer) => require_valid(self.is_peer(peer)).map(|()| vec![peer]),
            None => Ok(self.genesis.region_ids().filter(|&region| self.is_peer(region)).collect()),
        }
    }
}

fn are_link_settings_valid(link: &LinkSettings) -> bool {
    let is_duration = |minimum_ms, durations_ms: &[u64]| {
        durations_ms.iter().all(|duration_ms| (minimum_ms..=DAY_MS).contains(duration_ms))
    };
    is_duration(100, &[link.silence_timeout_ms, link.rtt_window_ms])
        && is_duration(1, &[link.enter_rtt_ms, link.leave_rtt_ms])
        && is_duration(1, &[link.relapse_decay_ms, link.flush_age_ms])
        && is_duration(link.hold_down_ms, &[link.max_hold_down_ms])
        && link.leave_rtt_ms <= link.enter_rtt_ms
        && (1..=1000).contains(&link.hold_down_factor)
        && link.max_buffered_count > 0
}

fn set_limits(settings: &mut Administration, change: &LimitChange) -> Result<(), Reason> {
    let is_valid = |entry: &(Limit, Option<u64>)| match *entry {
        (_, None) => true,
        (Limit::DiskSpace | Limit::Memory, Some(_)) => false,
        (Limit::PeakWritesPerSecond, Some(..MIN_PEAK_WRITES_PER_SECOND)) => false,
        (_, Some(value)) => value <= MAX_LIMIT_VALUE,
    };
    require_valid(change.bank.is_none_or(|bank| bank.0 <= MAX_BANK_NUMBER))?;
    require_valid(change.values.iter().all(is_valid))?;
    for &(limit, value) in &change.values {
        let (values, key) = (&mut settings.bank_limits.0, (change.bank, limit));
        values.remove(&key);
        values.extend(value.map(|value| (key, value)));
    }
    Ok(())
}

/// Executes a `RecordDebitedBanks` control. Only the first one about `peer` has an effect.
pub fn record_debited_banks(settings: &mut Administration, peer: RegionId, banks: &[BankId]) {
    if settings.protocol_version >= ProtocolVersion::V4
        && !settings.debited_banks.contains_key(&peer)
    {
        settings.debited_banks.insert(peer, banks.iter().copied().collect());
    }
}

/// Executes a `StopLocalWrites` control, and returns whether it is valid.
pub fn stop_local_writes(settings: &mut Administration) -> bool {
    let is_valid = settings.protocol_version >= ProtocolVersion::V4;
    settings.has_resumed_local_writes &= !is_valid;
    is_valid
}
