//! `zledger admin activate-version`.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use clap::{Args, value_parser};
use zledger_client::api::{
    AdminAction, AdminRequest, Bank, DebitScope, DirectoryChange, OutcomeStatus, Uuid,
};
use zledger_types::ProtocolVersion;

use super::Administrator;

#[derive(Args)]
pub struct Arguments {
    /// The protocol version. Upgrade every replica, SDK and verifier first: it cannot be undone
    #[arg(value_parser = value_parser!(u8).range(2..))]
    version: u8,
}

pub async fn run(administrator: &Administrator, Arguments { version }: Arguments) -> Result<()> {
    administrator.apply_action(AdminAction::ActivateProtocolVersion { version }).await?;
    if version >= ProtocolVersion::V4.0 {
        record_debit_scopes(administrator).await.context(
            "the version is active, but the banks' debit scopes are not recorded; repeat the command \
             for all regions",
        )?;
    }
    Ok(())
}

/// Gives the scope `home_checked` to each bank that has ISO 20022 payments outside its home region, so
/// that the home region does not pay them again.
async fn record_debit_scopes(administrator: &Administrator) -> Result<()> {
    let (client, cluster) = (&administrator.session.client, &administrator.session.cluster);
    let mut directories = Vec::new();
    for region in cluster.regions.keys() {
        directories.push((region, client.get_directory(region).await?.banks));
    }
    let entries = directories.iter().flat_map(|(_, banks)| banks);
    let senders = BTreeSet::from_iter(entries.filter(|it| it.has_remote_debits).map(|it| it.bank));
    // An entry hides `has_remote_debits`, so the regions that report a bank record it last.
    for is_reporting in [false, true] {
        for (region, banks) in &directories {
            for Bank { bank, .. } in banks.iter().filter(|it| {
                senders.contains(&it.bank)
                    && it.debit_scope.is_none()
                    && it.has_remote_debits == is_reporting
            }) {
                let scope = DebitScope::HomeChecked;
                let changes = vec![DirectoryChange::SetDebitScope { bank: *bank, scope }];
                let (id, action) = (Uuid::new_v4(), AdminAction::ChangeDirectory { changes });
                let outcome =
                    client.send_admin_command(region, &AdminRequest { id, action }).await?;
                ensure!(outcome.status == OutcomeStatus::Settled, "{region} rejected bank {bank}");
            }
        }
    }
    for bank in senders {
        eprintln!(
            "bank {bank} has ISO 20022 payments outside its home region, so it now has the debit scope \
             home_checked; the treasury can change that with `admin bank set {bank} --debit-scope`"
        );
    }
    Ok(())
}
