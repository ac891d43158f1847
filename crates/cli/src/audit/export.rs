//! `zledger audit export`.

use std::io::Write;
use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use zledger_audit::{ExportOptions, Finding, export_history};

use super::{ClusterOptions, create_progress_bar, create_runtime, report_failure, save_evidence};

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterOptions,
    /// The export's directory. An export that is already there is resumed and extended
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    /// Read the blocks from this replica of each region [default: any follower]
    #[arg(long, value_name = "INDEX")]
    replica: Option<usize>,
    /// Start a new export at each region's present state and its certified root, not at block 1
    #[arg(long)]
    from_state: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: &Arguments, output: &mut impl Write) -> Result<Vec<Finding>> {
    let cluster = arguments.cluster.open_cluster()?;
    let bar = create_progress_bar("Exporting {wide_bar} {human_pos}/{human_len} blocks");
    let report_progress = |block_count, total_count| {
        bar.set_length(total_count);
        bar.set_position(block_count);
    };
    let options = ExportOptions { replica: arguments.replica, is_from_state: arguments.from_state };
    let export = export_history(&cluster, &arguments.output, options, report_progress);
    let result = create_runtime()?.block_on(export);
    bar.finish_and_clear();
    match result {
        Ok(manifest) if arguments.json => {
            writeln!(output, "{}", serde_json::to_string(&manifest)?)?
        }
        Ok(manifest) => manifest.regions.iter().try_for_each(|region| {
            writeln!(
                output,
                "{}: {} blocks, {} bytes",
                region.region, region.height, region.byte_count
            )
        })?,
        Err(failure) => {
            let findings = report_failure(failure, arguments.json, output)?;
            save_evidence(&findings, &arguments.output.join("evidence.json"));
            return Ok(findings);
        }
    }
    Ok(Vec::new())
}
