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
    administrator.apply_action(AdminAction::ActivateProtocolVersion { version }).await
}
