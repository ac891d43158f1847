//! Ids for a file without an id column.
//!
//! A row's id is a hash of the label, its canonical content, and the number of identical rows
//! above it. Saving the file in another format, sorting it or correcting another row changes no
//! id, so the ledger pays the row once.

use std::collections::HashMap;

use sha2::{Digest, Sha256};
use zledger_client::api::{TransferRequest, Uuid};

/// Changing what is hashed would make a repeated import pay again.
const ID_DOMAIN: &str = "zledger import id 1";
/// The UUID version of derived ids.
pub const DERIVED_ID_VERSION: usize = 8;
/// What releases before 0.4.0 hashed for a file without a label.
pub const NO_LABEL: &str = "";

/// Returns the id of each of `transfers`, whose own ids are ignored.
pub fn derive_ids(label: &str, transfers: &[TransferRequest]) -> Vec<Uuid> {
    let mut counts = HashMap::<Uuid, u64>::with_capacity(transfers.len());
    let derive_id = |transfer| {
        let first_id = compute_id(label, transfer, 0);
        let count = counts.entry(first_id).or_default();
        *count += 1;
        if *count == 1 { first_id } else { compute_id(label, transfer, *count - 1) }
    };
    transfers.iter().map(derive_id).collect()
}

pub fn assign_ids(label: &str, transfers: &mut [TransferRequest]) {
    for (id, transfer) in derive_ids(label, transfers).into_iter().zip(transfers) {
        transfer.id = id;
    }
}

pub fn compute_id(label: &str, transfer: &TransferRequest, occurrence: u64) -> Uuid {
    let deadline = transfer.deadline.map(|time| time.as_millisecond().to_string());
    let mut hasher = Sha256::new();
    for field in [
        ID_DOMAIN,
        label,
        &transfer.debit_account,
        &transfer.credit_account,
        &transfer.amount,
        &transfer.currency,
        transfer.reference.as_deref().unwrap_or(""),
        deadline.as_deref().unwrap_or(""),
    ] {
        hasher.update((field.len() as u32).to_le_bytes());
        hasher.update(field);
    }
    let digest = hasher.chain_update(occurrence.to_le_bytes()).finalize();
    Uuid::new_v8(*digest.first_chunk().expect("SHA-256 has 32 bytes"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn derived_id_is_stable() {
        let transfer = TransferRequest {
            id: Uuid::nil(),
            debit_account: "sg:1:1".into(),
            credit_account: "sg:1:2".into(),
            amount: "1.50".into(),
            currency: "EUR".into(),
            reference: None,
            details: None,
            min_available: None,
            deadline: None,
        };
        assert_eq!(
            compute_id("a", &transfer, 1).to_string(),
            "caa54466-b632-82e9-a8ec-d886ce9ef6b2"
        );
    }
}
