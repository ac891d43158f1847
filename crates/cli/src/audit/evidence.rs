//! `zledger audit verify-evidence`.

use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use serde::{Deserialize, Serialize};
use serde_json::json;
use zledger_audit::{EvidenceDocument, Finding, parse_document};
use zledger_client::api;

use super::{TrustOptions, open_input, read_document};

#[derive(Args)]
pub struct Arguments {
    /// An evidence file, an entry of `alarms` in GET /v1/status, or - for standard input
    file: PathBuf,
    #[command(flatten)]
    trust: TrustOptions,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(untagged, expecting = "expected an evidence document or an entry of `alarms`")]
enum Input {
    Document(EvidenceDocument),
    Alarm(api::Alarm),
}

pub fn run(arguments: &Arguments, output: &mut impl Write) -> Result<Vec<Finding>> {
    let genesis = super::load_genesis(&arguments.trust.trust_root, &arguments.trust.member_sets)?;
    let (name, input) = (arguments.file.display(), open_input(&arguments.file)?);
    let input = parse_document(&read_document(input)?)
        .with_context(|| format!("{name} is not an evidence file"))?;
    let document = match input {
        Input::Document(document) => document.verify(&genesis),
        Input::Alarm(alarm) => EvidenceDocument::from_alarm(&alarm, &genesis),
    };
    let document = document.with_context(|| format!("the evidence in {name} is invalid"))?;
    let findings = vec![Finding::from(document)];
    match (arguments.json, &findings[0].region) {
        (true, _) => writeln!(output, "{}", json!({"ledger": genesis.id(), "findings": findings})),
        (false, Some(region)) => writeln!(output, "the evidence is valid: {region} is at fault"),
        (false, None) => writeln!(output, "the evidence is valid, and accuses no single region"),
    }?;
    Ok(findings)
}
