//! Refuses a default settlement account that could not receive a payment.
//!
//! The state machine cannot decide this, because the account may be in another region.

use zledger_api as api;
use zledger_types::{
    AccountId, AccountStatus, AdminAction, AdminRequest, Currency, DirectoryChange,
};

use crate::{
    Backend,
    error::{Error, Result},
    service::Service,
};

/// Returns, for each change of the directory in `action`, whether its account must be checked.
pub(crate) fn list_required_checks(action: &api::AdminAction) -> Vec<bool> {
    use api::DirectoryChange::SetSettlementAccount;

    let api::AdminAction::ChangeDirectory { changes } = action else { return Vec::new() };
    changes
        .iter()
        .map(|change| matches!(change, SetSettlementAccount { skip_account_check: false, .. }))
        .collect()
}

impl<B: Backend> Service<B> {
    /// Checks each account that `request` makes a default, if [`list_required_checks`] selects it.
    pub async fn check_settlement_accounts(
        &self,
        request: &AdminRequest,
        required_checks: Vec<bool>,
    ) -> Result<()> {
        let AdminAction::ChangeDirectory(changes) = &request.action else { return Ok(()) };
        // A resend gets its recorded outcome, whatever has become of the account.
        if !required_checks.contains(&true)
            || self.backend.read_audit_record(request.id).await?.is_some()
        {
            return Ok(());
        }
        let directory = self.read_directory().await?;
        for (change, is_required) in changes.iter().zip(required_checks) {
            // A bank without a home region is being added, and can have no account yet. With
            // another home region, the command is recorded as rejected.
            if let DirectoryChange::SetSettlementAccount(id, currency) = *change
                && is_required
                && directory.get_home_region(id.bank()) == Some(id.region())
                && directory.get_settlement_account(id.bank(), currency) != Some(id)
            {
                self.check_settlement_account(id, currency).await?;
            }
        }
        Ok(())
    }

    async fn check_settlement_account(&self, id: AccountId, currency: Currency) -> Result<()> {
        let (account, checkpoint) = if id.region() == self.region {
            (self.backend.read_accounts(vec![id]).await?.pop().flatten(), None)
        } else {
            let remote = self.backend.read_remote_account(id, 0).await?;
            (remote.account, Some(remote.checkpoint))
        };
        let cause = match (account, checkpoint) {
            (None, None) => "the account does not exist".to_owned(),
            (None, Some(number)) => format!(
                "the account does not exist as of checkpoint {number}; if it was opened since, resend \
                 the command"
            ),
            (Some(opened), _) if opened.currency != currency => {
                format!("the account is in {}, not {currency}", opened.currency)
            }
            (Some(opened), _) if opened.status == AccountStatus::Closed => {
                "the account is closed".into()
            }
            _ => return Ok(()),
        };
        let text = self.renderer.genesis.format_account_id(id);
        let mut error = Error::for_invalid_field("account", text, cause);
        error.0.checkpoint = checkpoint;
        Err(error)
    }
}
