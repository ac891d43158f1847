//! The rule that one operator's credential approves a readmission in one region only.
//!
//! Regions approve independently, and cannot enforce it. The auditor reports a violation, and these
//! checks keep an operator from causing one.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use futures_util::future::try_join_all;
use zledger_client::{Client, api};
use zledger_types::{Principal, ProtocolVersion, is_approval_majority};

/// Returns the credential that has approved `request` in `region`, if any.
pub async fn read_approver(
    client: &Client,
    region: &str,
    request: &api::ReadmissionRequest,
) -> Result<Option<String>> {
    let records = client.get_readmissions(region).await?.records;
    Ok(records.into_iter().find(|it| it.request == *request).and_then(|it| it.operator))
}

/// Fails if a credential occurs twice in `approvers`, which has one for each approving region. A
/// ledger of release 0.4 that never had a second operator is exempt until it activates version 5.
pub async fn require_distinct_approvers(
    client: &Client,
    approvers: &BTreeMap<&str, String>,
) -> Result<()> {
    for (&region, credential) in approvers {
        let same = Vec::from_iter(approvers.iter().filter(|it| it.1 == credential).map(|it| it.0));
        if same.len() > 1 && !has_sole_operator_before_version_5(client, region).await? {
            bail!(
                "credential {credential} is the approver in {same:?}, but counts in only one \
                 region; each needs an operator's credential of its own"
            );
        }
    }
    Ok(())
}

/// Fails if `request` has a majority only by counting a credential twice. A region other than
/// `peers` is lost too, and approves in its own rebuild.
pub(crate) async fn check_approvers(
    client: &Client,
    peers: &[&str],
    region_count: usize,
    request: &api::ReadmissionRequest,
) -> Result<()> {
    let results = try_join_all(peers.iter().map(|it| read_approver(client, it, request))).await?;
    let approvers = peers.iter().zip(results).filter_map(|(&peer, it)| Some((peer, it?)));
    let approvers = BTreeMap::from_iter(approvers);
    let distinct_count = std::collections::BTreeSet::from_iter(approvers.values()).len();
    if is_approval_majority(distinct_count + (region_count - 1 - peers.len()), region_count) {
        return Ok(());
    }
    require_distinct_approvers(client, &approvers).await.context(
        "the request has no valid majority; run `zledger backup request-readmission` again",
    )
}

async fn has_sole_operator_before_version_5(client: &Client, region: &str) -> Result<bool> {
    if client.get_status(region).await?.protocol_version >= ProtocolVersion::V5.0 {
        return Ok(false);
    }
    let (credentials, role) = (client.list_credentials(region).await?, Principal::Operator);
    let is_operator = |it: &&api::Credential| it.principal == Some(role.to_string());
    Ok(credentials.iter().filter(is_operator).count() <= 1)
}
