//! Thresholds and approvals.

use zledger_api as api;
use zledger_types::service::RegionSettings;
use zledger_types::{AccountId, Amount, ApprovalSubject, Currency, RegionId, ThresholdChange};

use super::{Renderer, convert_time};

impl Renderer {
    pub fn render_approvals(&self, region: RegionId, settings: &RegionSettings) -> api::Approvals {
        let (administration, time_ms) = (&settings.administration, settings.time_ms);
        let thresholds = administration.approvals.thresholds.iter().map(|(currency, threshold)| {
            api::ApprovalThreshold {
                currency: currency.code().into(),
                amount: currency.format_amount(threshold.amount).into(),
                used_amount: currency
                    .format_amount(threshold.advance_to(time_ms).used_amount)
                    .into(),
            }
        });
        let open = (administration.approvals.open.iter())
            .filter(|approval| approval.is_valid(&administration.credentials, time_ms))
            .map(|approval| api::OpenApproval {
                subject: self.render_approval_subject(&approval.subject),
                credential: approval.approver.to_string(),
                expires_at: convert_time(approval.get_expiry_ms()),
            });
        let region = self.get_region_name(region);
        api::Approvals { region, thresholds: thresholds.collect(), open: open.collect() }
    }

    fn render_approval_subject(&self, subject: &ApprovalSubject) -> api::ApprovalSubject {
        match *subject {
            ApprovalSubject::Issuance(currency, ref items) => api::ApprovalSubject::Issuance {
                currency: currency.code().into(),
                items: items.iter().map(|&item| self.render_item(currency, item)).collect(),
            },
            ApprovalSubject::Redemption(currency, item) => {
                let api::BulkIssuanceItem { account, amount } = self.render_item(currency, item);
                api::ApprovalSubject::Redemption {
                    account,
                    amount,
                    currency: currency.code().into(),
                }
            }
            ApprovalSubject::Threshold(change) => {
                api::ApprovalSubject::Threshold(render_threshold_change(change))
            }
            ApprovalSubject::Directory(ref changes) => api::ApprovalSubject::Directory {
                changes: changes.iter().map(|it| self.render_directory_change(it)).collect(),
            },
        }
    }

    pub(super) fn render_item(
        &self,
        currency: Currency,
        (account, amount): (AccountId, Amount),
    ) -> api::BulkIssuanceItem {
        let amount = currency.format_amount(amount).into();
        api::BulkIssuanceItem { account: self.render_account_id(account), amount }
    }
}

pub(super) fn render_threshold_change(change: ThresholdChange) -> api::ThresholdChange {
    let amount = change.amount.map(|amount| change.currency.format_amount(amount).into());
    api::ThresholdChange { currency: change.currency.code().into(), amount }
}
