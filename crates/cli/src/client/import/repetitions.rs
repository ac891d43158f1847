//! Refuses rows that were imported under another label, or without one, unless `--repeat` is given.
//!
//! Before its first row, an import records a *content marker* in each of its banks and regions. The
//! marker's id is derived from the canonical rows there without the label, and its note names the label.
//!
//! Releases before 0.4.0 recorded none. Their rows without a label are found by id. Those under
//! another label are searched for in the payers' debits up to the *start marker*, which the first
//! import with content markers records. If an earlier release may have imported after that, the
//! search continues to the present, and skips the rows of the files that have a content marker.

use std::{
    cell::{LazyCell, RefCell},
    collections::{BTreeMap, HashMap, HashSet},
};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use zledger_client::api::{
    AccountId, Amount, OutcomeStatus, Position, Transfer, TransferRequest, Uuid,
};
use zledger_types::{Genesis, ProtocolVersion};

use super::{
    Rows,
    content_markers::{LaterImports, format_content_note, parse_content_note},
    derived_ids::DERIVED_ID_VERSION,
    earlier_debits::{Debit, SearchArguments, SearchScope, search_debits},
    markers::{build_marker, compute_file_digest, compute_marker_id, get_note, record_marker},
    reference_forms::canonicalize_reference,
    sender::{RowGroup, Sender, lookup_sent_transfers},
    untrimmed::UnlabeledIds,
};

const CONTENT_DOMAIN: &str = "zledger import content 1";
const START_DOMAIN: &str = "zledger import start 1";
const START_NOTE: &str = "start of content markers";
const REPETITION_DOMAIN: &str = "zledger import repetition 1";

/// The debit account, credit account, amount and stripped reference of a row.
type RowKey<'a> = (&'a AccountId, &'a AccountId, &'a Amount, String);

pub struct RepetitionCheck<'a> {
    label: &'a str,
    /// Releases before 0.4.0 cannot read a later trust root.
    may_have_earlier_imports: bool,
    /// Release 0.1.0 sent no marker at all.
    may_have_markerless_imports: bool,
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
        let may_have_markerless_imports = genesis.protocol_version() == ProtocolVersion::V1;
        let new_markers = Vec::new();
        Self {
            label,
            may_have_earlier_imports,
            may_have_markerless_imports,
            sender,
            rows,
            unlabeled_ids,
            recorded,
            new_markers,
        }
    }

    /// Returns `None` unless an import without a label has paid a row that this one would send.
    pub async fn find_unlabeled_rows(&self) -> Result<Option<PaidRows>> {
        if !self.may_have_earlier_imports {
            return Ok(None);
        }
        let mut positions = BTreeMap::new();
        let UnlabeledIds { trimmed, untrimmed, by_form } = self.unlabeled_ids;
        for ids in [trimmed, untrimmed].into_iter().chain(by_form.iter().flatten()) {
            let get_id = |index| ids.get(index).copied().filter(|_| self.is_new(index));
            positions.append(&mut self.sender.find_transfers(get_id, |_, it| is_paid(it)).await?);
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
            let [canonical, nfc, nfd] = self.unlabeled_ids.by_form.each_ref().map(|ids| {
                compute_content_id(row_group, ids.as_ref().unwrap_or(&self.unlabeled_ids.trimmed))
            });
            let exact = compute_content_id(row_group, &self.unlabeled_ids.trimmed);
            let ids = [start_id, canonical, exact, nfc, nfd];
            let markers = lookup_sent_transfers(&row_group.client, &row_group.region, &ids).await?;
            anyhow::Ok((row_group, [canonical, exact], markers))
        });
        let (note, mut searched_row_groups) = (format_content_note(self.label), Vec::new());
        for (row_group, [canonical_id, exact_id], markers) in try_join_all(reads).await? {
            let (start, contents) = (&markers[0], &markers[1..]);
            if !is_repeat
                && let Some(other) = contents.iter().flatten().map(get_note).find(|it| *it != note)
            {
                let other = parse_content_note(other).map_or("", |(_, text)| text);
                bail!(
                    "the rows of bank {} in {} were imported before, under the label {other:?}.\n  \
                     If they are the same payments, pass that --label.\n  \
                     If they are further payments, or were all rejected, pass --repeat.",
                    row_group.bank,
                    row_group.region
                );
            }
            let ids = [
                contents[0].is_none().then_some(canonical_id),
                // Release 0.4.0 looks up only this one.
                (contents[1].is_none() && exact_id != canonical_id).then_some(exact_id),
                // Without a content marker of its own, the label would seem to be an earlier release's.
                (is_repeat && self.may_have_earlier_imports && contents[0].is_some())
                    .then(|| compute_marker_id(REPETITION_DOMAIN, 0, self.label)),
            ];
            let new_markers =
                ids.into_iter().flatten().map(|id| build_marker(row_group, id, &note));
            self.new_markers.extend(new_markers.map(|marker| (row_group, marker)));
            if self.may_have_earlier_imports {
                searched_row_groups.push((row_group, start.as_ref().map(|it| it.position.height)));
                if start.is_none() {
                    self.new_markers
                        .push((row_group, build_marker(row_group, start_id, START_NOTE)));
                }
            }
        }
        if is_repeat || searched_row_groups.is_empty() || search.is_disabled() {
            return Ok(());
        }
        self.check_earlier_debits(searched_row_groups, search).await
    }

    /// Fails if one of `rebuilt_rows`, which are not in this file, was paid and equals a new row.
    pub fn check_rebuilt_rows(&self, rebuilt_rows: &[Transfer]) -> Result<()> {
        let indexes = LazyCell::new(|| self.index_new_rows());
        for it in rebuilt_rows.iter().filter(|it| is_paid(it)) {
            let key =
                (&it.debit_account, &it.credit_account, &it.amount, strip_reference(&it.reference));
            if let Some(&index) = indexes.get(&key) {
                bail!(
                    "line {} has the accounts, amount and reference of transfer {}, which was \
                     imported under another label or spelling, and which a readmission has rebuilt.\n  \
                     If it is the same payment, pass that --label exactly, or remove the row.\n  \
                     If such rows are further payments, pass --repeat.",
                    self.rows.lines[index],
                    it.id
                );
            }
        }
        Ok(())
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

    /// Returns the index of the first new row with each key.
    fn index_new_rows(&self) -> HashMap<RowKey<'a>, usize> {
        let rows = self.rows.items.iter().enumerate().rev();
        let entries = rows.filter(|&(index, _)| self.is_new(index)).map(|(index, it)| {
            let reference = strip_reference(&it.reference);
            ((&it.debit_account, &it.credit_account, &it.amount, reference), index)
        });
        entries.collect()
    }

    /// Fails if a debit with a derived id, which is not in this file and has no content marker, has
    /// the key of a new row. Each of `row_groups` has the height of its start marker.
    async fn check_earlier_debits(
        &self,
        row_groups: Vec<(&RowGroup, Option<u64>)>,
        search: &SearchArguments,
    ) -> Result<()> {
        let Rows { lines, items } = self.rows;
        let file_ids: HashSet<_> = items.iter().map(|row| row.id).collect();
        let indexes = self.index_new_rows();
        let reads = row_groups.iter().map(async |&(row_group, start_height)| {
            let imports = match start_height {
                Some(height) => LaterImports::read(row_group, height, self.label, search).await?,
                None => LaterImports::default(),
            };
            anyhow::Ok(((row_group.bank, row_group.region.clone()), imports))
        });
        let later_imports: HashMap<_, _> = try_join_all(reads).await?.into_iter().collect();
        let get_imports = |it: &RowGroup| &later_imports[&(it.bank, it.region.clone())];
        // By the index of a row. It bounds the occurrence from which the next match's id is derived.
        let match_counts = RefCell::new(HashMap::<usize, u64>::new());
        let find_row = async |row_group: &RowGroup, debits: &[Debit]| {
            let debits = debits.iter().filter(|it| {
                it.id.get_version_num() == DERIVED_ID_VERSION && !file_ids.contains(&it.id)
            });
            let matches = Vec::from_iter(debits.filter_map(|it| {
                let key = (&it.payer, &it.payee, &it.amount, strip_reference(&it.reference));
                Some((*indexes.get(&key)?, it))
            }));
            let ids = Vec::from_iter(matches.iter().map(|(_, debit)| debit.id));
            let found = lookup_sent_transfers(&row_group.client, &row_group.region, &ids).await?;
            let (imports, mut counts) = (get_imports(row_group), match_counts.borrow_mut());
            Ok(matches.into_iter().zip(found).find_map(|((index, debit), transfer)| {
                let count = *counts.entry(index).and_modify(|it| *it += 1).or_insert(1);
                let is_marked = transfer.is_some_and(|it| imports.is_marked_row(it, count));
                (!is_marked).then_some((lines[index], debit.id, debit.time))
            }))
        };
        let row_groups = row_groups.iter().map(|&(row_group, start_height)| {
            let has_end =
                !self.may_have_markerless_imports && !get_imports(row_group).has_unmarked_import;
            (row_group, start_height.filter(|_| has_end).unwrap_or(u64::MAX))
        });
        let found = search_debits(row_groups, items, search, SearchScope::Payers, find_row);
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

/// `ids` has the id of each row of the file without a label.
fn compute_content_id(row_group: &RowGroup, ids: &[Uuid]) -> Uuid {
    let ids = row_group.row_indexes.iter().map(|&index| ids[index]);
    compute_marker_id(CONTENT_DOMAIN, 0, &format!("{:032x}", compute_file_digest(ids)))
}

fn is_paid(transfer: &Transfer) -> bool {
    matches!(transfer.status, OutcomeStatus::Settled | OutcomeStatus::Held)
}

/// Also ignores the quotation marks that earlier releases did not remove.
fn strip_reference(reference: &Option<String>) -> String {
    canonicalize_reference(&reference.as_deref().unwrap_or("").replace('"', ""))
}
