//! An operator's commands.

use base64::prelude::{BASE64_STANDARD, Engine as _};
use jiff::Timestamp;
use zledger_api as api;
use zledger_types::{
    AdminAction, BankId, BankIdentifier, ChannelVerdict, CredentialId, DebitScope, DirectoryChange,
    DrainLimit, Enrollment, Genesis, Hash, HoldEnding, InitialCredential, IssuedCredential,
    MAX_HOLDER_BYTES, MAX_JUSTIFICATION_BYTES, MemberChange, Principal, ProtocolVersion,
    RECOVERY_QUORUMS, ReadmissionRequest, RegionId, RequestKey, TreeHead, encoding::Format,
    is_valid_justification,
};

use super::approvals::validate_threshold_change;
use super::{Validator, convert_timestamp, parse_currency, validate_list};
use crate::{
    error::{Error, Result},
    limits::validate_limit_change,
    link_settings::validate_link_settings,
};

impl Validator {
    pub(super) fn validate_directory_changes(
        &self,
        changes: Vec<api::DirectoryChange>,
    ) -> Result<Vec<DirectoryChange>> {
        validate_list("changes", changes, |change| validate_directory_change(&self.genesis, change))
    }

    pub fn validate_action(&self, action: api::AdminAction) -> Result<AdminAction> {
        Ok(match action {
            api::AdminAction::SetLinkSettings(document) => {
                AdminAction::SetLinkSettings(validate_link_settings(&document)?)
            }
            api::AdminAction::LimitDrain { source, transfers_per_second, duration_seconds } => {
                let duration_ms = validate_drain_duration(duration_seconds)?;
                let source = self.parse_peer("source", source)?;
                AdminAction::LimitDrain { source, transfers_per_second, duration_ms }
            }
            api::AdminAction::ResumeDrain { source } => {
                AdminAction::ResumeDrain(self.parse_peer("source", source)?)
            }
            api::AdminAction::SetDetour { peer, is_allowed } => {
                AdminAction::SetDetour { peer: self.parse_peer("peer", peer)?, is_allowed }
            }
            api::AdminAction::SetRecoveryQuorum { voter_count } => AdminAction::SetRecoveryQuorum(
                voter_count.map(validate_recovery_quorum).transpose()?,
            ),
            api::AdminAction::SetApprovalThreshold(change) => {
                AdminAction::SetApprovalThreshold(validate_threshold_change(change)?)
            }
            api::AdminAction::SetLimits { bank, limits } => {
                AdminAction::SetLimits(validate_limit_change(bank, limits)?)
            }
            api::AdminAction::ChangeDirectory { changes } => {
                AdminAction::ChangeDirectory(self.validate_directory_changes(changes)?)
            }
            api::AdminAction::SuspendBank { bank } => {
                AdminAction::SetSuspension { bank: validate_bank(bank)?, is_suspended: true }
            }
            api::AdminAction::ResumeBank { bank } => {
                AdminAction::SetSuspension { bank: validate_bank(bank)?, is_suspended: false }
            }
            api::AdminAction::AddLearner { enrollment } => {
                AdminAction::ChangeMembers(MemberChange::AddLearner(parse_enrollment(&enrollment)?))
            }
            api::AdminAction::PromoteLearner { replica } => {
                AdminAction::ChangeMembers(MemberChange::Promote(replica))
            }
            api::AdminAction::RemoveReplica { replica } => {
                AdminAction::ChangeMembers(MemberChange::Remove(replica))
            }
            api::AdminAction::RotateKey { enrollment } => {
                AdminAction::ChangeMembers(MemberChange::RotateKey(parse_enrollment(&enrollment)?))
            }
            api::AdminAction::TransferLeadership { replica } => {
                AdminAction::TransferLeadership(replica)
            }
            api::AdminAction::ResumeLocalWrites {} => AdminAction::ResumeLocalWrites,
            api::AdminAction::ApproveReadmission(request) => {
                AdminAction::ApproveReadmission(self.validate_readmission(request)?)
            }
            api::AdminAction::ClearShortfalls { transfers, justification } => {
                AdminAction::ClearShortfalls {
                    transfers: validate_list("transfers", transfers, validate_key)?,
                    justification: validate_justification("justification", justification)?,
                }
            }
            api::AdminAction::DecideHolds(verdict) => AdminAction::DecideHolds(ChannelVerdict {
                destination: self.require_peer("destination", verdict.destination)?,
                ending: match verdict.ending {
                    api::HoldEnding::Refund => HoldEnding::Refund,
                    api::HoldEnding::Release => HoldEnding::Release,
                },
                exceptions: match verdict.exceptions.is_empty() {
                    true => Vec::new(),
                    false => validate_list("exceptions", verdict.exceptions, validate_key)?,
                },
                justification: validate_justification("justification", verdict.justification)?,
            }),
            api::AdminAction::DeclareLoss { region, justification } => AdminAction::DeclareLoss {
                region: self.require_peer("region", region)?,
                justification: validate_justification("justification", justification)?,
            },
            api::AdminAction::ResetTime {} => AdminAction::ResetTime,
            api::AdminAction::ActivateProtocolVersion { version } => {
                AdminAction::ActivateProtocolVersion(validate_new_version(version)?)
            }
            api::AdminAction::IssueCredential {
                credential,
                principal,
                holder,
                expires_at,
                replaces,
            } => AdminAction::IssueCredential {
                credential: parse_credential_id("credential", &credential)?,
                record: validate_credential(&principal, holder, expires_at)?,
                replaces: replaces.map(|id| parse_credential_id("replaces", &id)).transpose()?,
            },
            api::AdminAction::RecordInitialCredentials { credentials } => {
                let credentials = credentials.into_iter().map(validate_initial_credential);
                AdminAction::RecordInitialCredentials(credentials.collect::<Result<_>>()?)
            }
            api::AdminAction::RevokeCredential { credential } => {
                AdminAction::RevokeCredential(parse_credential_id("credential", &credential)?)
            }
        })
    }

    fn validate_readmission(&self, request: api::ReadmissionRequest) -> Result<ReadmissionRequest> {
        let api::ReadmissionRequest { region, epoch, base_height, base_root, attestation } =
            request;
        for (field, value) in [("epoch", epoch.into()), ("base_height", base_height)] {
            if value == 0 {
                return Err(Error::for_invalid_field(field, value, "expected at least 1"));
            }
        }
        let root = base_root
            .parse()
            .map_err(|error| Error::for_invalid_field("base_root", base_root, error))?;
        Ok(ReadmissionRequest {
            region: self.require_peer("region", region)?,
            epoch,
            base: TreeHead { size: base_height, root },
            attestation: validate_justification("attestation", attestation)?,
        })
    }

    fn parse_peer(&self, field: &str, name: Option<api::RegionName>) -> Result<Option<RegionId>> {
        name.map(|name| self.require_peer(field, name)).transpose()
    }

    pub fn require_peer(&self, field: &str, name: api::RegionName) -> Result<RegionId> {
        match self.genesis.find_region(&name) {
            Some(peer) if peer != self.region => Ok(peer),
            _ => Err(Error::for_invalid_field(field, name, "expected the name of another region")),
        }
    }
}

fn validate_justification(field: &str, text: String) -> Result<String> {
    if !is_valid_justification(&text) {
        let detail =
            format!("expected text that is not blank, in up to {MAX_JUSTIFICATION_BYTES} bytes");
        return Err(Error::for_invalid_field(field, text, detail));
    }
    Ok(text)
}

/// Returns the duration in milliseconds.
fn validate_drain_duration(duration_seconds: u32) -> Result<u64> {
    let duration_ms = u64::from(duration_seconds) * 1000;
    if !(1..=DrainLimit::MAX_DURATION_MS).contains(&duration_ms) {
        let detail = format!("expected 1 to {}", DrainLimit::MAX_DURATION_MS / 1000);
        return Err(Error::for_invalid_field("duration_seconds", duration_seconds, detail));
    }
    Ok(duration_ms)
}

fn validate_recovery_quorum(voter_count: u8) -> Result<u8> {
    RECOVERY_QUORUMS.contains(&voter_count).then_some(voter_count).ok_or_else(|| {
        let detail = format!("expected {} to {}", RECOVERY_QUORUMS.start(), RECOVERY_QUORUMS.end());
        Error::for_invalid_field("voter_count", voter_count, detail)
    })
}

fn validate_new_version(number: u8) -> Result<ProtocolVersion> {
    let (version, latest) = (ProtocolVersion(number), ProtocolVersion::LATEST);
    (ProtocolVersion::V2..=latest).contains(&version).then_some(version).ok_or_else(|| {
        let detail = format!("expected at least 2, and this replica supports up to {latest}");
        Error::for_invalid_field("version", number, detail)
    })
}

fn parse_enrollment(text: &str) -> Result<Box<Enrollment>> {
    let refuse = |cause: String| Error::for_invalid_field("enrollment", text, cause);
    let bytes = BASE64_STANDARD.decode(text).map_err(|error| refuse(error.to_string()))?;
    Enrollment::decode_canonical(&bytes).map(Box::new).map_err(|error| refuse(error.to_string()))
}

fn parse_credential_id(field: &str, text: &str) -> Result<CredentialId> {
    text.parse().map_err(|detail| Error::for_invalid_field(field, text, detail))
}

fn parse_principal(text: &str) -> Result<Principal> {
    text.parse().map_err(|detail| Error::for_invalid_field("principal", text, detail))
}

fn validate_initial_credential(document: api::InitialCredential) -> Result<InitialCredential> {
    Ok(InitialCredential {
        id: Hash(parse_credential_id("credential", &document.credential)?.0),
        principal: parse_principal(&document.principal)?,
        expires_at_ms: convert_timestamp("expires_at", document.expires_at)?,
    })
}

fn validate_credential(
    principal: &str,
    holder: String,
    expires_at: Timestamp,
) -> Result<IssuedCredential> {
    if !(1..=MAX_HOLDER_BYTES).contains(&holder.len()) || holder.contains(char::is_control) {
        let detail = format!("expected 1 to {MAX_HOLDER_BYTES} bytes without control characters");
        return Err(Error::for_invalid_field("holder", holder, detail));
    }
    Ok(IssuedCredential {
        principal: parse_principal(principal)?,
        holder,
        expires_at_ms: convert_timestamp("expires_at", expires_at)?,
    })
}

/// Checks what no state of the directory could make valid.
fn validate_directory_change(
    genesis: &Genesis,
    change: api::DirectoryChange,
) -> Result<DirectoryChange> {
    Ok(match change {
        api::DirectoryChange::AddBank { bank, home_region: name } => {
            let home_region = genesis.find_region(&name).ok_or_else(|| {
                Error::for_invalid_field("home_region", &name, "the ledger has no such region")
            })?;
            DirectoryChange::AddBank { bank: validate_bank(bank)?, home_region }
        }
        api::DirectoryChange::AddIdentifier { bank, identifier } => {
            DirectoryChange::AddIdentifier(validate_bank(bank)?, parse_identifier(&identifier)?)
        }
        api::DirectoryChange::RemoveIdentifier { bank, identifier } => {
            DirectoryChange::RemoveIdentifier(validate_bank(bank)?, parse_identifier(&identifier)?)
        }
        api::DirectoryChange::SetSettlementAccount { account, currency, .. } => {
            let id = genesis.parse_account_id_with(&account, BankId::is_valid_member);
            let id = id.map_err(|error| Error::for_invalid_field("account", account, error))?;
            DirectoryChange::SetSettlementAccount(id, parse_currency(&currency)?)
        }
        api::DirectoryChange::RemoveSettlementAccount { bank, currency } => {
            let currency = parse_currency(&currency)?;
            DirectoryChange::RemoveSettlementAccount(validate_bank(bank)?, currency)
        }
        api::DirectoryChange::SetDebitScope { bank, scope } => {
            let scope = match scope {
                api::DebitScope::Home => DebitScope::Home,
                api::DebitScope::HomeChecked => DebitScope::HomeChecked,
                api::DebitScope::Any => DebitScope::Any,
            };
            DirectoryChange::SetDebitScope(validate_bank(bank)?, scope)
        }
    })
}

fn validate_key(api::TransferKey { bank, id }: api::TransferKey) -> Result<RequestKey> {
    Ok(RequestKey { bank: validate_bank(bank)?, id: id.into() })
}

fn validate_bank(number: u16) -> Result<BankId> {
    Some(BankId(number)).filter(|bank| bank.is_valid_member()).ok_or_else(|| {
        Error::for_invalid_field("bank", number, format!("expected 1 to {}", BankId::MAX))
    })
}

fn parse_identifier(text: &str) -> Result<BankIdentifier> {
    text.parse().map_err(|error| Error::for_invalid_field("identifier", text, error))
}
