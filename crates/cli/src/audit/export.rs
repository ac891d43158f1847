//! `zledger audit export`.

use std::io::Write;
use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use serde_json::json;
use zledger_audit::{ExportOptions, ExportReport, Finding, Manifest, RegionExport, export_history};

use super::{ClusterOptions, create_progress_bar, create_runtime, save_evidence};
use crate::escape::escape_value;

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
    let ExportReport { manifest, findings } = create_runtime()?.block_on(export);
    bar.finish_and_clear();
    save_evidence(&findings, &arguments.output.join("evidence.json"));
    let manifest = match manifest {
        Err(error) if findings.is_empty() => return Err(error),
        Err(error) => {
            eprintln!("error: {}", escape_value(&format!("{error:#}")));
            None
        }
        Ok(manifest) => Some(manifest),
    };
    if arguments.json {
        let mut document = manifest.map_or_else(|| json!({}), |it| json!(it));
        if !findings.is_empty() {
            document["findings"] = json!(findings);
        }
        writeln!(output, "{document}")?;
    } else if let Some(Manifest { regions, omissions, .. }) = manifest {
        for RegionExport { region, height, byte_count, .. } in regions {
            let note = omissions.get(&region).map_or("", |_| "; a finding has ended its export");
            writeln!(output, "{region}: {height} blocks, {byte_count} bytes{note}")?;
        }
    }
    Ok(findings)
}
