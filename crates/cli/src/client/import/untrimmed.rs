//! Releases before 0.4.0 sent and hashed a reference with its surrounding white space. A row that one
//! of them has recorded must keep that form, because the trimmed row is another transfer.

use std::collections::BTreeMap;

use anyhow::Result;
use zledger_client::api::{Transfer, TransferRequest, Uuid};

use super::{
    Options, Rows,
    derived_ids::{NO_LABEL, assign_ids, derive_ids},
    labels::is_label_bound_to,
    reference_forms::derive_ids_by_form,
    sender::Sender,
};

/// The references that trimming has changed, by the index of their rows.
#[derive(Default)]
pub struct UntrimmedReferences(BTreeMap<usize, String>);

/// The ids that a file's rows have without a label.
pub struct UnlabeledIds {
    pub trimmed: Vec<Uuid>,
    /// Empty if trimming has changed no row.
    pub untrimmed: Vec<Uuid>,
    /// See [`derive_ids_by_form`].
    pub by_form: [Option<Vec<Uuid>>; 3],
}

impl UntrimmedReferences {
    pub fn add_reference(&mut self, row_index: usize, reference: &str) {
        self.0.insert(row_index, reference.to_owned());
    }

    pub fn derive_unlabeled_ids(&self, trimmed: &[TransferRequest]) -> UnlabeledIds {
        let untrimmed = self.build_rows(trimmed).unwrap_or_default();
        UnlabeledIds {
            trimmed: derive_ids(NO_LABEL, trimmed),
            untrimmed: derive_ids(NO_LABEL, &untrimmed),
            by_form: derive_ids_by_form(trimmed),
        }
    }

    /// Replaces each of `rows` that the ledger has recorded untrimmed. It replaces all if such a row,
    /// or a marker, shows that `label` is bound to the untrimmed file.
    pub async fn restore_recorded(
        self,
        options: &Options,
        label: Option<&str>,
        rows: &mut Rows<TransferRequest>,
    ) -> Result<()> {
        let Some(mut untrimmed) = self.build_rows(&rows.items) else { return Ok(()) };
        if let Some(label) = label {
            assign_ids(label, &mut untrimmed);
        }
        let get_id = |index| self.0.contains_key(&index).then(|| untrimmed[index].id);
        let is_untrimmed = |index: usize, it: &Transfer| it.reference == untrimmed[index].reference;
        let sender = Sender::new(options, rows)?;
        let recorded = sender.find_transfers(get_id, is_untrimmed).await?;
        if let Some(label) = label
            && (!recorded.is_empty()
                || is_label_bound_to(label, sender.list_partitions(), &untrimmed).await?)
        {
            rows.items = untrimmed;
        } else {
            recorded.into_keys().for_each(|index| rows.items[index] = untrimmed[index].clone());
        }
        Ok(())
    }

    /// Returns `None` if the rows would equal `trimmed`.
    fn build_rows(&self, trimmed: &[TransferRequest]) -> Option<Vec<TransferRequest>> {
        let mut rows = (!self.0.is_empty()).then(|| trimmed.to_vec())?;
        for (&index, reference) in &self.0 {
            rows[index].reference = Some(reference.clone());
        }
        Some(rows)
    }
}
