//! Refuses rows that were imported under another label, or without one, unless `--repeat` is given.
//!
//! Before its first row, an import records a *content marker* in each of its banks and regions. The
//! marker's id is derived from the rows there without the label, and its note names the label.
//!
//! Releases before 0.4.0 recorded none. Their rows without a label are found by id. Those under
//! another label are searched for in the payers' debits up to the *start marker*, which the first
//! import with content markers records.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use zledger_client::api::{OutcomeStatus, Position, Transfer, TransferRequest, Uuid};
use zledger_types::{Genesis, IMPORT_MARKER_PREFIX, MAX_REFERENCE_BYTES, ProtocolVersion};

use super::{
    Rows,
    derived_ids::DERIVED_ID_VERSION,
    earlier_debits::{Debit, SearchArguments, SearchScope, search_debits},
    markers::{
        build_marker, compute_digest, compute_file_digest, compute_marker_id, get_note,
        record_marker,
    },
    sender::{RowGroup, Sender, lookup_sent_transfers},
    untrimmed::UnlabeledIds,
};

const CONTENT_DOMAIN: &str = "zledger import content 1";
const START_DOMAIN: &str = "zledger import start 1";
const START_NOTE: &str = "start of content markers";
/// Separates the digest of the label from its text, which is only for messages.
const LABEL_SEPARATOR: &str = " of label ";

pub struct RepetitionCheck<'a> {
    label: &'a str,
    /// Releases before 0.4.0 cannot read a later trust root.
    may_have_earlier_imports: bool,
    sender: &'a Sender<'a, TransferRequest>,
    rows: &'a Rows<TransferRequest>,
    unlabeled_ids: &'a UnlabeledIds,
    /// The rows that are recorded under the label, by their indexes.
    recorded: BTreeMap<usize, Position>,
    new_markers: Vec<(&'a RowGroup, TransferRequest)>,
}

/// The rows of a file of which some were paid without a label.
pub struct PaidRows {
    /// By the index of the row. Includes the rows that are recorded under the label.
    pub positions: BTreeMap<usize, Position>,
    pub unlabeled_count: usize,
    pub first_unlabeled_index: usize,
}

impl<'a> RepetitionCheck<'a> {
    pub fn new(
        label: &'a str,
        genesis: &Genesis,
        sender: &'a Sender<'a, TransferRequest>,
        rows: &'a Rows<TransferRequest>,
        unlabeled_ids: &'a UnlabeledIds,
        recorded: BTreeMap<usize, Position>,
    ) -> Self {
        let may_have_earlier_imports = genesis.protocol_version() <= ProtocolVersion::V3;
        let new_markers = Vec::new();
        Self { label, may_have_earlier_imports, sender, rows, unlabeled_ids, recorded, new_markers }
    }

    /// Returns `None` unless an import without a label has paid a row that this one would send.
    pub async fn find_unlabeled_rows(&self) -> Result<Option<PaidRows>> {
        if !self.may_have_earlier_imports {
            return Ok(None);
        }
        let is_paid =
            |_, it: &Transfer| matches!(it.status, OutcomeStatus::Settled | OutcomeStatus::Held);
        let mut positions = BTreeMap::new();
        for ids in [&self.unlabeled_ids.trimmed, &self.unlabeled_ids.untrimmed] {
            let get_id = |index| ids.get(index).copied().filter(|_| self.is_new(index));
            positions.append(&mut self.sender.find_transfers(get_id, is_paid).await?);
        }
        Ok(positions.keys().next().copied().map(|first_unlabeled_index| {
            let unlabeled_count = positions.len();
            positions.extend(self.recorded.clone());
            PaidRows { positions, unlabeled_count, first_unlabeled_index }
        }))
    }

    /// Finds the markers that are missing. Unless `is_repeat`, fails if another label has the rows.
    pub async fn check_labels(&mut self, search: &SearchArguments, is_repeat: bool) -> Result<()> {
        let row_groups = self.sender.list_partitions().iter();
        let row_groups = row_groups
            .filter(|row_group| row_group.row_indexes.iter().any(|&index| self.is_new(index)));
        let start_id = compute_marker_id(START_DOMAIN, 0, "");
        let reads = row_groups.map(async |row_group| {
            let ids = [self.compute_content_id(row_group), start_id];
            anyhow::Ok((
                row_group,
                ids[0],
                lookup_sent_transfers(&row_group.client, &row_group.region, &ids).await?,
            ))
        });
        let (note, mut searched_row_groups) = (format_content_note(self.label), Vec::new());
        for (row_group, content_id, markers) in try_join_all(reads).await? {
            let (content, start) = (&markers[0], &markers[1]);
            match content.as_ref().map(get_note) {
                Some(other_note) if other_note != note && !is_repeat => {
                    let other = other_note.split_once(LABEL_SEPARATOR).map_or("", |(_, text)| text);
                    bail!(
                        "the rows of bank {} in {} were imported before, under the label {other:?}.\n  \
                         If they are the same payments, pass that --label.\n  \
                         If they are further payments, or were all rejected, pass --repeat.",
                        row_group.bank,
                        row_group.region
                    );
                }
                Some(_) => {}
                None => {
                    self.new_markers.push((row_group, build_marker(row_group, content_id, &note)))
                }
            }
            if self.may_have_earlier_imports {
                let start_height = start.as_ref().map(|marker| marker.position.height);
                searched_row_groups.push((row_group, start_height.unwrap_or(u64::MAX)));
                if start.is_none() {
                    self.new_markers
                        .push((row_group, build_marker(row_group, start_id, START_NOTE)));
                }
            }
        }
        if is_repeat || searched_row_groups.is_empty() {
            return Ok(());
        }
        self.check_earlier_debits(searched_row_groups, search).await
    }

    /// Unless `is_repeat`, only one of concurrent imports of the same rows succeeds.
    pub async fn record_markers(&self, is_repeat: bool) -> Result<()> {
        for (row_group, marker) in &self.new_markers {
            ensure!(
                record_marker(row_group, marker).await.context("cannot record the rows")?
                    || is_repeat,
                "the same rows are being imported under another --label"
            );
        }
        Ok(())
    }

    fn is_new(&self, row_index: usize) -> bool {
        !self.recorded.contains_key(&row_index)
    }

    fn compute_content_id(&self, row_group: &RowGroup) -> Uuid {
        let ids = row_group.row_indexes.iter().map(|&index| self.unlabeled_ids.trimmed[index]);
        compute_marker_id(CONTENT_DOMAIN, 0, &format!("{:032x}", compute_file_digest(ids)))
    }

    /// Fails if a debit with a derived id, which is not in this file, has the accounts, amount and
    /// reference of a new row. Each of `row_groups` has the last height to search.
    async fn check_earlier_debits(
        &self,
        row_groups: Vec<(&RowGroup, u64)>,
        search: &SearchArguments,
    ) -> Result<()> {
        let Rows { lines, items } = self.rows;
        let file_ids: HashSet<_> = items.iter().map(|row| row.id).collect();
        let new_rows = items.iter().enumerate().rev().filter(|&(index, _)| self.is_new(index));
        let indexes: HashMap<_, _> = new_rows
            .map(|(index, it)| {
                let reference = strip_reference(&it.reference);
                ((&it.debit_account, &it.credit_account, &it.amount, reference), index)
            })
            .collect();
        let find_row = async |_: &RowGroup, debits: &[Debit]| {
            let mut debits = debits.iter().filter(|it| {
                it.id.get_version_num() == DERIVED_ID_VERSION && !file_ids.contains(&it.id)
            });
            Ok(debits.find_map(|it| {
                let key = (&it.payer, &it.payee, &it.amount, strip_reference(&it.reference));
                Some((lines[*indexes.get(&key)?], it.id, it.time))
            }))
        };
        let found =
            search_debits(row_groups.into_iter(), items, search, SearchScope::Payers, find_row);
        let Some((line, id, time)) = found.await? else { return Ok(()) };
        bail!(
            "line {line} has the accounts, amount and reference of transfer {id} of {time}, which \
             a release before 0.4.0 may have imported under another label, or another spelling of \
             this one.\n  \
             If it is the same payment, pass that --label exactly, or remove the row.\n  \
             If such rows are further payments, pass --repeat."
        )
    }
}

/// Ignores the white space and quotation marks that earlier releases did not remove.
fn strip_reference(reference: &Option<String>) -> String {
    reference.as_deref().unwrap_or("").replace('"', "").trim().to_owned()
}

/// Has as much of `label` as fits into a reference.
fn format_content_note(label: &str) -> String {
    let text = label.replace(char::is_control, " ");
    let mut note = format!("rows {:016x}{LABEL_SEPARATOR}{text}", compute_digest(label) as u64);
    note.truncate(note.floor_char_boundary(MAX_REFERENCE_BYTES - IMPORT_MARKER_PREFIX.len()));
    note
}
