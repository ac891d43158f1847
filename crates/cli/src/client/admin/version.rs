//! `zledger admin activate-version`.

use anyhow::Result;
use clap::{Args, value_parser};
use zledger_client::api::AdminAction;

use super::Administrator;

#[derive(Args)]
pub struct Arguments {
    /// The protocol version. Upgrade every replica, SDK and verifier first: it cannot be undone
    #[arg(value_parser = value_parser!(u8).range(2..))]
    version: u8,
}

pub async fn run(administrator: &Administrator, Arguments { version }: Arguments) -> Result<()> {
    administrator.apply_action(AdminAction::ActivateProtocolVersion { version }).await?;
    warn_of_unrecorded_certificates(administrator).await;
    Ok(())
}

/// The activation permits the command that ends them, but cannot know which are genuine.
async fn warn_of_unrecorded_certificates(administrator: &Administrator) {
    for region in &administrator.regions {
        let status = administrator.session.client.get_status(region).await;
        if status.is_ok_and(|it| !it.is_listing_enforced) {
            eprintln!(
                "warning: release 0.1 created this ledger, so {region} accepts certificates that its \
                 chain does not record; run `zledger admin credential record-initial`"
            );
        }
    }
}
