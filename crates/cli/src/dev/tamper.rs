//! `zledger dev tamper` and `zledger dev restore-region`: rewrite a region's history.

use std::io::{self, Write};

use anyhow::Result;
use clap::{Args, ValueEnum};
use zledger_client::api::Uuid;
use zledger_testbed::{Alteration, ReplicaName, Tampering};

use super::DirectoryArgument;

#[derive(Args)]
pub struct RegionArguments {
    #[command(flatten)]
    directory: DirectoryArgument,
    /// The region
    region: String,
}

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    region: RegionArguments,
    /// The index of one replica; without it, every replica of the region
    index: Option<u8>,
    /// The change to make
    #[arg(long, default_value = "edit")]
    alteration: AlterationName,
    /// The id of the transfer; by default the region's first
    #[arg(long, value_name = "ID")]
    transfer: Option<Uuid>,
    /// Remove the derived files, so that the replicas rehash and re-sign the rewritten history
    #[arg(long)]
    rehash: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum AlterationName {
    /// Change the amount by one minor unit
    Edit,
    /// Remove the transfer from its block
    Drop,
    /// Swap the transfer with the next one
    Reorder,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let RegionArguments { directory, region } = &arguments.region;
    let controller = directory.get_controller();
    let replicas = match arguments.index {
        Some(index) => vec![ReplicaName::new(region, index)],
        None => controller.get_status().await?.topology.list_region_replicas(region),
    };
    let alteration = match arguments.alteration {
        AlterationName::Edit => Alteration::Edit,
        AlterationName::Drop => Alteration::Drop,
        AlterationName::Reorder => Alteration::Reorder,
    };
    let transfer = arguments.transfer.map(Into::into);
    let tampering = Tampering { alteration, transfer, rehash: arguments.rehash };
    let description = controller.tamper(&replicas, tampering).await?;
    Ok(writeln!(io::stdout(), "{description}")?)
}

pub async fn restore_region(arguments: RegionArguments) -> Result<()> {
    arguments.directory.get_controller().restore_region(&arguments.region).await
}
