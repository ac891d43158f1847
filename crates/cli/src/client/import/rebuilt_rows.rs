//! The rows that a readmission has rebuilt.
//!
//! A rebuild repeats the transfers that another region has received, but no marker, which is a
//! rejected local transfer. In a readmitted region, a missing marker therefore proves nothing about
//! these rows, and the checks compare a file with the rows themselves.

use anyhow::{Context, Result};
use zledger_client::{Client, ListQuery, api::Transfer};

use super::{
    derived_ids::DERIVED_ID_VERSION,
    earlier_debits::{SearchArguments, list_transfers},
    sender::RowGroup,
};

/// Returns the rebuilt transfers with a derived id that the bank of `row_group` sent from its region.
pub async fn list_rebuilt_rows(
    client: &Client,
    row_group: &RowGroup,
    search: &SearchArguments,
) -> Result<Vec<Transfer>> {
    let region = &row_group.region;
    // Each readmission ends with a recovery, which raises the epoch.
    if search.is_disabled() || client.get_status(region).await?.epoch == 0 {
        return Ok(Vec::new());
    }
    let prefix = format!("{region}:{}:", row_group.bank);
    let is_row = |it: &Transfer| {
        it.debit_account.starts_with(&prefix)
            && it.id.get_version_num() == DERIVED_ID_VERSION
            && it.iso20022.is_none()
            && it.return_of.is_none()
    };
    let query = ListQuery { is_rebuilt: true, ..ListQuery::default() };
    let rows = list_transfers(row_group, query, search, is_row).await;
    rows.with_context(|| {
        format!("cannot list the transfers that a readmission rebuilt in {region}")
    })
}
