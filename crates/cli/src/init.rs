//! `zledger init`: creates the configuration and keys of a ledger on real hosts.

use std::io::{self, Write};
use std::path::PathBuf;

use zledger_config::{ClusterFile, initialize_deployment, layout};

#[derive(clap::Args)]
pub struct Arguments {
    /// The TOML file that lists the regions, hosts and banks; see docs/deployment.md
    deployment: PathBuf,
    /// The directory to write to, which must be missing or empty
    #[arg(long = "output", value_name = "DIR")]
    output_directory: PathBuf,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let root = &arguments.output_directory;
    let cluster_file = initialize_deployment(&arguments.deployment, root)?;
    let mut output = io::stdout().lock();
    for (name, region) in &cluster_file.regions {
        for (index, replica) in (0..).zip(&region.replicas) {
            let directory = layout::get_replica_directory(root, name, index);
            writeln!(output, "{}  {}", directory.display(), replica.url)?;
        }
    }
    writeln!(
        output,
        "\nCopy each directory to its host, and run there:\n  \
         zledger server --config server.toml --format new\n  \
         zledger server --config server.toml\nClients use {}.",
        root.join(ClusterFile::FILE_NAME).display()
    )?;
    Ok(())
}
