//! `zledger admin activate-version`.

use anyhow::Result;
use clap::{Args, value_parser};
use zledger_client::api::AdminAction;
use zledger_config::load_trust_root;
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
    let genesis = load_trust_root(&administrator.session.cluster.trust_root);
    if version >= ProtocolVersion::V4.0
        && genesis.is_ok_and(|it| it.protocol_version() < ProtocolVersion::V4)
    {
        eprintln!(
            "warning: a bank without a recorded debit scope now has home_checked, so its new ISO 20022 \
             payments wait while another region is unreachable. For each bank that has no unknown \
             outcome outside its home region, run `zledger admin bank set BANK --debit-scope home`"
        );
    }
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
