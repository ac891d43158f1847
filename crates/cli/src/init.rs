//! `zledger init`: creates the configuration and certificates of a ledger on real hosts.

use std::io::{self, Write};
use std::path::PathBuf;

use zledger_config::{ClusterFile, initialize_deployment, layout};

#[derive(clap::Args)]
pub struct Arguments {
    /// The TOML file that lists the regions, hosts and banks; see docs/operators/deployment.md
    deployment: PathBuf,
    /// The directory to write to, which must be missing or empty
    #[arg(long = "output", value_name = "DIR")]
    output_directory: PathBuf,
    /// The directory with each host's REGION-INDEX.csr from `zledger certificate request`. Without
    /// it, the private keys of all replicas and clients are generated here, which suits a trial
    #[arg(long = "requests", value_name = "DIR")]
    request_directory: Option<PathBuf>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (root, requests) = (&arguments.output_directory, arguments.request_directory.as_deref());
    let cluster_file = initialize_deployment(&arguments.deployment, requests, root)?;
    let mut output = io::stdout().lock();
    for (name, region) in &cluster_file.regions {
        for (index, replica) in (0..).zip(&region.replicas) {
            let directory = layout::get_replica_directory(root, name, index);
            writeln!(output, "{}  {}", directory.display(), replica.url)?;
        }
    }
    for (name, region) in &cluster_file.regions {
        let replica_count = region.replicas.len();
        if replica_count == 1 {
            eprintln!(
                "warning: region {name} has one replica, so a disk that fails or drops a synced \
                 write loses acknowledged transfers. Use three or more in production."
            );
        }
        eprintln!(
            "warning: with {replica_count} replica(s), region {name} tolerates no dead replica \
             after a power cut. It then stays down until that replica returns, or an operator \
             runs `zledger region recover`."
        );
    }
    writeln!(
        output,
        "\nCopy each directory's files to its host, and run there:\n  \
         zledger server --config server.toml --format new\n  \
         zledger server --config server.toml\nClients use {}.",
        root.join(ClusterFile::FILE_NAME).display()
    )?;
    let private_keys = match requests {
        Some(_) => "The only private key in the output is ca.key. Keep it from the operators.",
        None => "The output holds every private key. For production, use --requests instead.",
    };
    Ok(writeln!(output, "{private_keys}")?)
}
