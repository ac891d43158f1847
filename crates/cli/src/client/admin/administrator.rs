//! Sends one command to several regions at once, and reports each region's result.
//!
//! Regions record commands independently, and one may be unreachable. All attempts share one id,
//! so repeating the command with that id completes it and changes nothing twice.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use serde::Serialize;
use zledger_client::Error;
use zledger_client::api::{AdminAction, AdminRequest, Outcome, OutcomeStatus, ProblemCode, Uuid};

use crate::client::output::{
    format_position, format_status, format_table, print_document, resolve_request_id,
};
use crate::client::{Options, Session};

/// An operator's session with the regions that the command line selects.
pub struct Administrator {
    pub session: Session,
    pub regions: Vec<String>,
    /// The `--id` option.
    pub id: Option<Uuid>,
    pub json: bool,
}

/// One region's answer, or the reason why there is none.
#[derive(Serialize)]
#[serde(untagged)]
pub enum RegionResult<T> {
    Answered(T),
    Failed {
        error: String,
        is_outcome_unknown: bool,
        /// See [`is_final_refusal`].
        #[serde(skip)]
        is_refused: bool,
    },
}

#[derive(Serialize)]
struct CommandReport<'a> {
    id: Uuid,
    regions: &'a BTreeMap<&'a str, RegionResult<Outcome<Uuid>>>,
}

impl Administrator {
    /// Selects all regions if `regions` is empty. `--credential` overrides `default_credential`.
    pub fn connect(
        options: &Options,
        default_credential: &str,
        mut regions: Vec<String>,
        id: Option<Uuid>,
    ) -> Result<Self> {
        let session = options.open_session(default_credential)?;
        let names: Vec<_> = session.cluster.regions.keys().cloned().collect();
        if let Some(unknown) = regions.iter().find(|region| !names.contains(region)) {
            bail!("unknown region {unknown:?}, expected one of {names:?}");
        }
        if regions.is_empty() {
            regions = names;
        }
        Ok(Self { session, regions, id, json: options.json })
    }

    /// Runs `call` for every selected region concurrently.
    pub async fn call_regions<T>(
        &self,
        call: impl AsyncFn(&str) -> Result<T, Error>,
    ) -> BTreeMap<&str, RegionResult<T>> {
        let results = join_all(self.regions.iter().map(|region| call(region))).await;
        let results = results.into_iter().map(|result| match result {
            Ok(response) => RegionResult::Answered(response),
            Err(error) => RegionResult::Failed {
                is_outcome_unknown: error.is_outcome_unknown(),
                is_refused: is_final_refusal(&error),
                error: error.to_string(),
            },
        });
        self.regions.iter().map(String::as_str).zip(results).collect()
    }

    /// Records `action` in every selected region, and prints the results. Fails unless it took
    /// effect in all of them.
    pub async fn apply_action(&self, action: AdminAction) -> Result<()> {
        self.apply_action_per_region(async |_| Ok(action.clone())).await
    }

    /// Like [`Self::apply_action`], with an action that depends on the region.
    pub async fn apply_action_per_region(
        &self,
        build_action: impl AsyncFn(&str) -> Result<AdminAction, Error>,
    ) -> Result<()> {
        self.apply_command(async |region, id| {
            let request = AdminRequest { id, action: build_action(region).await? };
            self.session.client.send_admin_command(region, &request).await
        })
        .await
    }

    /// Like [`Self::apply_action`], where `send` sends the command with its id to one region.
    pub async fn apply_command(
        &self,
        send: impl AsyncFn(&str, Uuid) -> Result<Outcome<Uuid>, Error>,
    ) -> Result<()> {
        let id = resolve_request_id(self.id);
        let regions = &self.call_regions(async |region| send(region, id).await).await;
        let rows = regions.iter().map(|(&region, result)| [region.into(), format_result(result)]);
        let text = format!("command {id}\n{}", format_table(["REGION", "RESULT"], rows));
        print_document(self.json, &CommandReport { id, regions }, &text)?;

        let (mut failed, mut refused, mut rejected) = (Vec::new(), Vec::new(), Vec::new());
        for (&region, result) in regions {
            match result {
                RegionResult::Answered(outcome) if outcome.status == OutcomeStatus::Settled => {}
                RegionResult::Answered(_) => rejected.push(region),
                RegionResult::Failed { is_refused: true, .. } => refused.push(region),
                RegionResult::Failed { .. } => failed.push(region),
            }
        }
        let (failed, rejected) = (failed.join(","), rejected.join(","));
        ensure!(
            failed.is_empty(),
            "the command is not confirmed in {failed}; repeating it with --id {id} is safe"
        );
        ensure!(refused.is_empty(), "the command {id} was refused in {}", refused.join(","));
        ensure!(rejected.is_empty(), "the command was rejected in {rejected}");
        Ok(())
    }
}

/// Fails if a region did not answer a read.
pub fn require_responses<T>(results: &BTreeMap<&str, RegionResult<T>>) -> Result<()> {
    let failures = Vec::from_iter(results.iter().filter_map(|(region, result)| match result {
        RegionResult::Failed { error, .. } => Some(format!("cannot read from {region}: {error}")),
        RegionResult::Answered(_) => None,
    }));
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    Ok(())
}

/// Returns whether the same command with the same credential would be refused again.
pub fn is_final_refusal(error: &Error) -> bool {
    error.has_code(ProblemCode::Forbidden) || error.has_code(ProblemCode::IdConflict)
}

fn format_result(result: &RegionResult<Outcome<Uuid>>) -> String {
    match result {
        RegionResult::Answered(Outcome { status: OutcomeStatus::Settled, position, .. }) => {
            format!("applied at {}", format_position(position))
        }
        RegionResult::Answered(outcome) => format_status(outcome.status, outcome.reason),
        RegionResult::Failed { error, .. } => error.clone(),
    }
}
