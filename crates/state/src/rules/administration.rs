//! The effect of an operator's command on a region's [`Administration`].

use std::sync::Arc;

use zledger_types::{
    AdminAction, AdminRequest, Administration, BankId, BankLimits, CredentialId, Credentials,
    DirectoryChange, DrainLimit, IssuedCredential, LedgerTime, LimitChange, MAX_CREDENTIAL_COUNT,
    MAX_HOLDER_BYTES, ProtocolVersion, RECOVERY_QUORUMS, Reason, is_valid_justification,
};

use super::approvals::{authorize_directory_change, record_approval, set_threshold};
use super::readmission::{clear_shortfalls, record_request};
use super::senders::check_command_sender;
use super::{AdminContext, change_directory, require};

/// Returns the state after `request`, or the reason for its rejection. It is deterministic, and
/// does not panic on any input.
pub(crate) fn apply_command(
    current: &Administration,
    context: AdminContext<'_>,
    request: &AdminRequest,
) -> Result<Administration, Reason> {
    require(
        !current.credentials.revoked.contains_key(&request.operator),
        Reason::CredentialRevoked,
    )?;
    let has_valid_version = match request.action {
        AdminAction::ActivateProtocolVersion(version) => version >= current.protocol_version,
        ref action => action.get_version() <= current.protocol_version,
    };
    require(has_valid_version, Reason::InvalidCommand)?;
    check_command_sender(current, request.operator, &request.action)?;
    let mut next = Administration { changed_height: context.height, ..current.clone() };
    match &request.action {
        AdminAction::SetLinkSettings(settings) => {
            require(settings.validate().is_ok(), Reason::InvalidCommand)?;
            next.link = Some(*settings);
        }
        &AdminAction::LimitDrain { source, transfers_per_second, duration_ms } => {
            require(duration_ms <= DrainLimit::MAX_DURATION_MS, Reason::InvalidCommand)?;
            let expires_at_ms = context.time_ms.saturating_add(duration_ms);
            let limit = DrainLimit { transfers_per_second, expires_at_ms };
            next.drain_limits
                .extend(context.list_peers(source)?.into_iter().map(|peer| (peer, limit)));
        }
        AdminAction::ChangeMembers(_) | AdminAction::TransferLeadership(_) => {}
        AdminAction::ResumeLocalWrites => next.has_resumed_local_writes = true,
        &AdminAction::SetDetour { peer, is_allowed } => {
            next.detours
                .extend(context.list_peers(peer)?.into_iter().map(|peer| (peer, is_allowed)));
        }
        &AdminAction::SetSuspension { bank, is_suspended } => {
            let home_region = current.get_directory(context.genesis).get_home_region(bank);
            require(home_region.is_some(), Reason::BankNotFound)?;
            match is_suspended {
                true => next.suspended_banks.insert(bank),
                false => next.suspended_banks.remove(&bank),
            };
        }
        AdminAction::ApproveReadmission(approved) => {
            context.list_peers(Some(approved.region))?;
            record_request(&mut next.readmissions, context, approved, request.operator)?;
        }
        AdminAction::ClearShortfalls { transfers, justification } => {
            require(is_valid_justification(justification), Reason::InvalidCommand)?;
            clear_shortfalls(&mut next.readmissions, transfers)?;
        }
        AdminAction::DecideHolds(verdict) => {
            context.list_peers(Some(verdict.destination))?;
            require(is_valid_justification(&verdict.justification), Reason::InvalidCommand)?;
        }
        &AdminAction::SetRecoveryQuorum(voter_count) => {
            let is_valid = voter_count.is_none_or(|it| RECOVERY_QUORUMS.contains(&it));
            require(is_valid, Reason::InvalidCommand)?;
            next.recovery_quorum = voter_count;
        }
        AdminAction::DeclareLoss { region, justification } => {
            context.list_peers(Some(*region))?;
            require(is_valid_justification(justification), Reason::InvalidCommand)?;
            let epoch = current.readmissions.get_epoch(*region);
            next.readmissions.declared_epochs.insert(*region, epoch);
        }
        AdminAction::Approve(subject) => {
            record_approval(&mut next, subject, request.operator, context.time_ms)?;
        }
        &AdminAction::SetApprovalThreshold(change) => {
            set_threshold(&mut next, change, request.operator, context.time_ms)?;
        }
        AdminAction::ResetTime => {
            require(current.time_epoch < LedgerTime::MAX_REGION_EPOCH, Reason::InvalidCommand)?;
            next.time_epoch += 1;
            next.remove_drain_limits(|_| true);
        }
        AdminAction::SetLimits(change) => change_limits(&mut next.bank_limits, change)?,
        AdminAction::ResumeDrain(source) => {
            let sources = context.list_peers(*source)?;
            next.remove_drain_limits(|peer| sources.contains(peer));
        }
        AdminAction::IssueCredential { credential, record, replaces } => {
            issue_credential(&mut next.credentials, *credential, record)?;
            if let Some(predecessor) = *replaces {
                require(predecessor != *credential, Reason::InvalidCommand)?;
                next.credentials.check_principal(predecessor, record.principal)?;
                revoke_credential(
                    &mut next.credentials,
                    predecessor,
                    request.operator,
                    context.height,
                )?;
            }
        }
        AdminAction::RevokeCredential(credential) => {
            revoke_credential(
                &mut next.credentials,
                *credential,
                request.operator,
                context.height,
            )?;
        }
        AdminAction::RecordInitialCredentials(credentials) => {
            next.credentials.add_initial(credentials)?;
            let is_sender_listed = next.credentials.issued.contains_key(&request.operator);
            require(is_sender_listed, Reason::SelfRevocation)?;
            next.listing_height.get_or_insert(context.height);
        }
        AdminAction::ChangeDirectory(changes) => {
            authorize_directory_change(&mut next, changes, request.operator, context.time_ms)?;
            let mut directory = Arc::unwrap_or_clone(current.get_directory(context.genesis));
            changes
                .iter()
                .try_for_each(|change| change_directory(&mut directory, context.genesis, change))?;
            next.directory = Some(Arc::new(directory));
            for change in changes {
                if let DirectoryChange::SetDebitScope(bank, scope) = *change {
                    next.debit_scopes.insert(bank, scope);
                }
            }
        }
        &AdminAction::ActivateProtocolVersion(version) => {
            next.protocol_version = version;
            if current.protocol_version < ProtocolVersion::V5 && version >= ProtocolVersion::V5 {
                next.version_5_height = context.height;
            }
            if current.protocol_version < ProtocolVersion::V4 && version >= ProtocolVersion::V4 {
                next.has_resumed_local_writes = false;
            }
        }
    }
    next.start_drain_countdowns(context.time_ms);
    Ok(next)
}

/// Recording a key again renews its certificate, and cannot change its role.
fn issue_credential(
    credentials: &mut Credentials,
    id: CredentialId,
    new: &IssuedCredential,
) -> Result<(), Reason> {
    require(!credentials.revoked.contains_key(&id), Reason::CredentialRevoked)?;
    require(new.holder.len() <= MAX_HOLDER_BYTES, Reason::InvalidCommand)?;
    credentials.check_principal(id, new.principal)?;
    credentials.issued.insert(id, new.clone());
    require(credentials.issued.len() <= MAX_CREDENTIAL_COUNT, Reason::InvalidCommand)
}

fn revoke_credential(
    credentials: &mut Credentials,
    id: CredentialId,
    sender: CredentialId,
    height: u64,
) -> Result<(), Reason> {
    require(id != sender, Reason::SelfRevocation)?;
    credentials.revoked.entry(id).or_insert(height);
    // Beyond the limit, every recorded credential can still be revoked.
    let has_room =
        credentials.revoked.len() <= MAX_CREDENTIAL_COUNT || credentials.issued.contains_key(&id);
    require(has_room, Reason::InvalidCommand)
}

fn change_limits(limits: &mut BankLimits, change: &LimitChange) -> Result<(), Reason> {
    require(change.bank.is_none_or(|bank| bank <= BankId::MAX), Reason::InvalidCommand)?;
    for &(limit, value) in &change.values {
        require(value.is_none_or(|value| limit.accepts_value(value)), Reason::InvalidCommand)?;
        match value {
            Some(value) => limits.0.insert((change.bank, limit), value),
            None => limits.0.remove(&(change.bank, limit)),
        };
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use zledger_types::Limit;

    use super::*;

    const BANK: BankId = BankId(1);

    fn set_max_accounts(limits: &mut BankLimits, bank: Option<BankId>, value: Option<u64>) {
        change_limits(limits, &LimitChange { bank, values: vec![(Limit::MaxAccounts, value)] })
            .unwrap();
    }

    #[test]
    fn value_of_a_bank_overrides_that_of_all_banks() {
        let mut limits = BankLimits::default();
        set_max_accounts(&mut limits, Some(BANK), Some(5));
        set_max_accounts(&mut limits, None, Some(7));
        assert_eq!([BANK, BankId(2)].map(|bank| limits.get_max_accounts(bank, 9)), [5, 7]);
        set_max_accounts(&mut limits, Some(BANK), None);
        assert_eq!(limits.get_max_accounts(BANK, 9), 7);
    }

    #[test]
    fn bank_above_the_default_account_limit_can_open_more() {
        let limits = BankLimits::default();
        let maximums = [0, 10_000_000, 12_000_000]
            .map(|account_count| limits.get_max_accounts(BANK, account_count));
        assert_eq!(maximums, [10_000_000, 10_000_000, 20_000_000]);
    }

    #[test]
    fn invalid_value_is_rejected() {
        let invalid =
            [(Limit::PeakWritesPerSecond, 9999), (Limit::WriteBurst, u64::MAX), (Limit::Memory, 1)];
        for (limit, value) in invalid {
            let change = LimitChange { bank: None, values: vec![(limit, Some(value))] };
            assert_eq!(
                change_limits(&mut BankLimits::default(), &change),
                Err(Reason::InvalidCommand)
            );
        }
    }
}
