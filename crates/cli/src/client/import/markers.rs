//! Notes that imports leave in the ledger, which is the only record that all machines share.
//!
//! A *marker* is a transfer that is always rejected, and whose reference has the note. Of two
//! different markers with one id, only one is recorded, so a marker is a compare-and-swap.

use jiff::Timestamp;
use sha2::{Digest, Sha256};
use zledger_client::{
    Error,
    api::{AccountId, ProblemCode, Transfer, TransferRequest, Uuid},
};
use zledger_types::IMPORT_MARKER_PREFIX;

use super::sender::RowGroup;

/// The two highest account numbers. If they exist, the marker's deadline still rejects it.
const MARKER_ACCOUNT_NUMBERS: [u64; 2] = [99_999_999_999_998, 99_999_999_999_999];

/// Changing what is hashed would hide the earlier markers.
pub fn compute_marker_id(domain: &str, number: u64, name: &str) -> Uuid {
    let hasher = Sha256::new_with_prefix(domain).chain_update(number.to_le_bytes());
    let digest = hasher.chain_update(name).finalize();
    Uuid::new_v8(*digest.first_chunk().expect("SHA-256 has 32 bytes"))
}

/// Returns a hash that is the same in every release and on every machine.
pub fn compute_digest(bytes: impl AsRef<[u8]>) -> u128 {
    u128::from_be_bytes(*Sha256::digest(bytes).first_chunk().expect("SHA-256 has 32 bytes"))
}

/// Identifies a set of rows by their `ids`, whatever their order.
pub fn compute_file_digest(ids: impl IntoIterator<Item = Uuid>) -> u128 {
    let mut ids: Vec<_> = ids.into_iter().map(Uuid::into_bytes).collect();
    ids.sort_unstable();
    compute_digest(ids.as_flattened())
}

/// Returns the debit account and the credit account of the markers of `row_group`.
pub fn list_marker_accounts(row_group: &RowGroup) -> [AccountId; 2] {
    MARKER_ACCOUNT_NUMBERS.map(|number| AccountId::new(&row_group.region, row_group.bank, number))
}

pub fn build_marker(row_group: &RowGroup, id: Uuid, note: &str) -> TransferRequest {
    let [debit_account, credit_account] = list_marker_accounts(row_group);
    TransferRequest {
        id,
        debit_account,
        credit_account,
        amount: "0.01".into(),
        currency: "EUR".into(),
        reference: Some(format!("{IMPORT_MARKER_PREFIX}{note}")),
        details: None,
        min_available: None,
        deadline: Some(Timestamp::UNIX_EPOCH),
    }
}

pub fn get_note(marker: &Transfer) -> &str {
    marker.reference.as_deref().and_then(|it| it.strip_prefix(IMPORT_MARKER_PREFIX)).unwrap_or("")
}

/// Returns false if another marker has the id.
pub async fn record_marker(row_group: &RowGroup, marker: &TransferRequest) -> Result<bool, Error> {
    match row_group.client.send_transfer(marker).await {
        Err(error) if error.has_code(ProblemCode::IdConflict) => Ok(false),
        result => result.map(|_| true),
    }
}
