//! `zledger audit verify-evidence`.

use std::io::{Read, Write};
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use serde::Deserialize;
use serde_json::json;
use zledger_audit::{EvidenceDocument, Finding};
use zledger_client::api;

use super::{MAX_DOCUMENT_BYTES, TrustOptions, open_input};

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

#[derive(Deserialize)]
#[serde(untagged, expecting = "expected an evidence document or an entry of `alarms`")]
enum Input {
    Document(EvidenceDocument),
    Alarm(api::Alarm),
}

pub fn run(arguments: &Arguments, output: &mut impl Write) -> Result<Vec<Finding>> {
    let genesis = arguments.trust.load_genesis(&[])?;
    let (name, input) = (arguments.file.display(), open_input(&arguments.file)?);
    let input = serde_json::from_reader(input.take(MAX_DOCUMENT_BYTES))
        .with_context(|| format!("{name} is not an evidence file"))?;
    let document = match input {
        Input::Document(document) => document.verify(&genesis).map(|_| document),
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
