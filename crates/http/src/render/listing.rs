//! The items of listings.

use std::collections::BTreeMap;

use zledger_api as api;
use zledger_types::service::{AuditKind, AuditRecord, Status};
use zledger_types::{
    Account, AccountAction, AccountId, AdminAction, Administration, ApprovalSubject,
    ChannelVerdict, Credentials, DebitScope, DirectoryChange, HoldEnding, MemberChange, Outcome,
    Principal, RegionId, Request,
};

use super::approvals::render_threshold_change;
use super::{Renderer, convert_status, convert_time, encode_base64};
use crate::link_settings::render_link_settings;

impl Renderer {
    pub fn render_listed_account(&self, account: Account, time_ms: u64) -> api::ListedAccount {
        let api::Account { id, currency, status, available, held, .. } =
            self.render_account(account);
        api::ListedAccount {
            id,
            currency,
            status,
            available,
            held,
            opened_at: convert_time(time_ms),
        }
    }

    /// Includes the credits of a bulk issuance whose account `is_selected`.
    pub fn render_audit_record(
        &self,
        &AuditRecord { ref request, outcome, position, time_ms }: &AuditRecord,
        administration: &Administration,
        is_selected: impl Fn(AccountId) -> bool,
    ) -> api::AuditRecord {
        let (status, reason) = convert_status(match outcome {
            Outcome::Rejected(reason) => Status::Rejected(reason),
            _ => Status::Settled,
        });
        let (mut account, mut money, mut items, mut command) = (None, None, Vec::new(), None);
        let operation = match request.get_operation() {
            Request::ChangeAccount(change) => {
                account = Some(change.account);
                match change.action {
                    AccountAction::Freeze => "freeze",
                    AccountAction::Unfreeze => "unfreeze",
                    AccountAction::Close => "close",
                }
            }
            Request::Administer(request) => {
                match request.action {
                    AdminAction::Approve(ApprovalSubject::Threshold(change)) => {
                        let change = render_threshold_change(change);
                        command = Some(api::AdminAction::SetApprovalThreshold(change));
                    }
                    AdminAction::Approve(ApprovalSubject::Directory(ref changes)) => {
                        let changes = changes.iter().map(|it| self.render_directory_change(it));
                        command =
                            Some(api::AdminAction::ChangeDirectory { changes: changes.collect() });
                    }
                    AdminAction::Approve(
                        ref subject @ (ApprovalSubject::Issuance(currency, _)
                        | ApprovalSubject::Redemption(currency, _)),
                    ) => {
                        money = Some((subject.sum_amounts(), currency));
                        match subject.get_items() {
                            &[(sole_account, _)] => account = Some(sole_account),
                            credits => {
                                let selected = credits.iter().filter(|it| is_selected(it.0));
                                items.extend(selected.map(|&it| self.render_item(currency, it)));
                            }
                        }
                    }
                    ref action => command = self.render_recorded_action(action),
                }
                request.action.get_name()
            }
            other => {
                let postings =
                    other.get_supply_postings().expect("the audit trail lists no other request");
                account = postings.get_sole_account();
                money = Some((postings.sum_amounts(), postings.currency));
                let selected = postings.get_bulk_items().iter().filter(|item| is_selected(item.0));
                items.extend(selected.map(|&item| self.render_item(postings.currency, item)));
                postings.name
            }
        };
        api::AuditRecord {
            id: request.get_key().expect("each of these requests has a key").id.into(),
            kind: convert_audit_kind(AuditKind::classify_request(request).expect("it is listed")),
            operation: operation.to_owned(),
            status,
            reason,
            position: self.render_position(position),
            time: convert_time(time_ms),
            role: match administration.readmissions.is_lost_height(position.height) {
                true => Some("readmission".to_owned()),
                false => find_sender(request, &administration.credentials)
                    .map(|sender| sender.to_string()),
            },
            credential: request.get_credential().map(|credential| credential.to_string()),
            account: account.map(|id| self.render_account_id(id)),
            amount: money.map(|(amount, currency)| currency.format_amount(amount).into()),
            currency: money.map(|(_, currency)| currency.code().into()),
            reference: request.get_attributed_reference().map(str::to_owned),
            items,
            command,
            receipt: None,
        }
    }

    /// Reverses the validation of `action`. Returns `None` for an approval, and for the commands of a
    /// readmission, whose recorded form the replica derives.
    fn render_recorded_action(&self, action: &AdminAction) -> Option<api::AdminAction> {
        use api::AdminAction as Action;

        let get_name = |region: Option<RegionId>| region.map(|region| self.get_region_name(region));
        Some(match *action {
            AdminAction::SetLinkSettings(ref settings) => {
                Action::SetLinkSettings(render_link_settings(settings))
            }
            AdminAction::LimitDrain { source, transfers_per_second, duration_ms } => {
                let duration_seconds = (duration_ms / 1000) as u32;
                Action::LimitDrain {
                    source: get_name(source),
                    transfers_per_second,
                    duration_seconds,
                }
            }
            AdminAction::ResumeDrain(source) => Action::ResumeDrain { source: get_name(source) },
            AdminAction::IssueCredential { credential, ref record, replaces } => {
                Action::IssueCredential {
                    credential: credential.to_string(),
                    principal: record.principal.to_string(),
                    holder: record.holder.clone(),
                    expires_at: convert_time(record.expires_at_ms),
                    replaces: replaces.map(|id| id.to_string()),
                }
            }
            AdminAction::RevokeCredential(id) => {
                Action::RevokeCredential { credential: id.to_string() }
            }
            AdminAction::ChangeDirectory(ref changes) => Action::ChangeDirectory {
                changes: changes
                    .iter()
                    .map(|change| self.render_directory_change(change))
                    .collect(),
            },
            AdminAction::ChangeMembers(ref change) => match *change {
                MemberChange::AddLearner(ref learner) => {
                    Action::AddLearner { enrollment: encode_base64(&**learner) }
                }
                MemberChange::RotateKey(ref rotation) => {
                    Action::RotateKey { enrollment: encode_base64(&**rotation) }
                }
                MemberChange::Promote(replica) => Action::PromoteLearner { replica },
                MemberChange::Remove(replica) => Action::RemoveReplica { replica },
            },
            AdminAction::TransferLeadership(replica) => Action::TransferLeadership { replica },
            AdminAction::ActivateProtocolVersion(activated) => {
                Action::ActivateProtocolVersion { version: activated.0 }
            }
            AdminAction::ResetTime => Action::ResetTime {},
            AdminAction::ResumeLocalWrites => Action::ResumeLocalWrites {},
            AdminAction::RecordInitialCredentials(ref credentials) => {
                let documents =
                    credentials.iter().map(|initial_credential| api::InitialCredential {
                        credential: initial_credential.id.to_string(),
                        principal: initial_credential.principal.to_string(),
                        expires_at: convert_time(initial_credential.expires_at_ms),
                    });
                Action::RecordInitialCredentials { credentials: documents.collect() }
            }
            AdminAction::SetLimits(ref change) => {
                let values =
                    change.values.iter().map(|value| (value.0.get_name().to_owned(), value.1));
                Action::SetLimits {
                    bank: change.bank.map(|bank| bank.0),
                    limits: BTreeMap::from_iter(values),
                }
            }
            AdminAction::SetRecoveryQuorum(voter_count) => {
                Action::SetRecoveryQuorum { voter_count }
            }
            AdminAction::SetDetour { peer, is_allowed } => {
                Action::SetDetour { peer: get_name(peer), is_allowed }
            }
            AdminAction::SetSuspension { bank, is_suspended: true } => {
                Action::SuspendBank { bank: bank.0 }
            }
            AdminAction::SetSuspension { bank, .. } => Action::ResumeBank { bank: bank.0 },
            AdminAction::DecideHolds(ref verdict) => {
                Action::DecideHolds(self.render_verdict(verdict))
            }
            AdminAction::DeclareLoss { region, ref justification } => Action::DeclareLoss {
                region: self.get_region_name(region),
                justification: justification.clone(),
            },
            AdminAction::SetApprovalThreshold(change) => {
                Action::SetApprovalThreshold(render_threshold_change(change))
            }
            AdminAction::ApproveReadmission(_)
            | AdminAction::ClearShortfalls { .. }
            | AdminAction::Approve(_) => {
                return None;
            }
        })
    }

    pub fn render_verdict(&self, verdict: &ChannelVerdict) -> api::ChannelVerdict {
        let exceptions = verdict.exceptions.iter();
        let exceptions =
            exceptions.map(|key| api::TransferKey { bank: key.bank.0, id: key.id.into() });
        api::ChannelVerdict {
            destination: self.get_region_name(verdict.destination),
            ending: match verdict.ending {
                HoldEnding::Refund => api::HoldEnding::Refund,
                HoldEnding::Release => api::HoldEnding::Release,
            },
            exceptions: exceptions.collect(),
            justification: verdict.justification.clone(),
        }
    }

    pub(super) fn render_directory_change(&self, change: &DirectoryChange) -> api::DirectoryChange {
        use api::DirectoryChange as Change;

        match *change {
            DirectoryChange::AddBank { bank, home_region } => {
                Change::AddBank { bank: bank.0, home_region: self.get_region_name(home_region) }
            }
            DirectoryChange::AddIdentifier(bank, ref name) => {
                Change::AddIdentifier { bank: bank.0, identifier: name.to_string() }
            }
            DirectoryChange::RemoveIdentifier(bank, ref name) => {
                Change::RemoveIdentifier { bank: bank.0, identifier: name.to_string() }
            }
            DirectoryChange::SetSettlementAccount(account, currency) => {
                Change::SetSettlementAccount {
                    account: self.render_account_id(account),
                    currency: currency.code().into(),
                    skip_account_check: false,
                }
            }
            DirectoryChange::SetDebitScope(bank, scope) => {
                Change::SetDebitScope { bank: bank.0, scope: convert_debit_scope(scope) }
            }
            DirectoryChange::RemoveSettlementAccount(bank, currency) => {
                Change::RemoveSettlementAccount { bank: bank.0, currency: currency.code().into() }
            }
        }
    }
}

pub(crate) fn convert_debit_scope(scope: DebitScope) -> api::DebitScope {
    match scope {
        DebitScope::Home => api::DebitScope::Home,
        DebitScope::HomeChecked => api::DebitScope::HomeChecked,
        DebitScope::Any => api::DebitScope::Any,
    }
}

pub(crate) fn convert_audit_kind(kind: AuditKind) -> api::AuditKind {
    match kind {
        AuditKind::Supply => api::AuditKind::Supply,
        AuditKind::AccountStatus => api::AuditKind::AccountStatus,
        AuditKind::Directory => api::AuditKind::Directory,
        AuditKind::Administration => api::AuditKind::Administration,
    }
}

/// Only a change of the directory can come from more than one role without saying which.
fn find_sender(request: &Request, credentials: &Credentials) -> Option<Principal> {
    match request.get_operation() {
        Request::ChangeAccount(change) if !change.is_by_operator => {
            Some(Principal::Bank(change.account.bank()))
        }
        Request::Administer(command)
            if matches!(
                command.action,
                AdminAction::ChangeDirectory(_)
                    | AdminAction::Approve(_)
                    | AdminAction::SetApprovalThreshold(_)
            ) =>
        {
            credentials.issued.get(&command.operator).map(|record| record.principal)
        }
        _ if request.is_supply_change() => Some(Principal::Treasury),
        _ => Some(Principal::Operator),
    }
}
