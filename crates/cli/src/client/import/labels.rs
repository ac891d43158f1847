//! Records in the ledger which file was imported under a `--label`.
//!
//! A row's id depends on its content, so an edited row would be a new payment. A label is therefore
//! bound to its rows, and a later file can only add to them. An import first sends a marker to each of its
//! banks and regions, whose id is derived from the label and whose note has digests of the file and
//! of the label's spelling. Of two concurrent imports, only one can record that id. A label
//! whose folded form differs from its normalized one also has a marker under the folded form.
//!
//! A readmission can lose a label's markers and rebuild its rows, so those rows also bind it.

use std::{
    cell::OnceCell,
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::{join_all, try_join_all};
use zledger_client::{
    Client,
    api::{AccountId, Amount, Position, Transfer, TransferRequest, Uuid},
};
use zledger_types::{Genesis, ProtocolVersion};

use super::{
    Rows,
    derived_ids::{DERIVED_ID_VERSION, NO_LABEL, compute_id},
    earlier_debits::{Debit, SearchScope, search_debits},
    label_spellings::{
        fold_label, list_likely_spellings, list_other_marker_names, normalize_label,
    },
    markers::{
        build_marker, compute_digest, compute_file_digest, compute_marker_id, get_note,
        record_marker,
    },
    rebuilt_rows::list_rebuilt_rows,
    sender::{RowGroup, Sender, lookup_sent_transfers},
    transfers::Arguments,
};

const MARKER_DOMAIN: &str = "zledger import label 1";
const MARKERS_PER_LOOKUP: u64 = 64;
/// Precedes the digest of the file in a note.
pub const FILE_NOTE_PREFIX: &str = "file ";
/// Precedes the digest of the spelling in a note. Release 0.2.0 wrote neither.
pub const SPELLING_SEPARATOR: &str = "; label ";

/// The rows of one file under a label.
pub struct LabeledImport<'a> {
    label: &'a str,
    arguments: &'a Arguments,
    sender: &'a Sender<'a, TransferRequest>,
    rows: &'a Rows<TransferRequest>,
    /// The file's banks in the regions where they have no row, unless those are skipped.
    other_row_groups: Vec<RowGroup>,
    /// Release 0.1.0 sent no marker. It cannot read a later trust root.
    may_have_unmarked_imports: bool,
    /// The two parts of the note of this file's markers.
    file_note: String,
    spelling_digest: String,
    /// Only a search of the history needs these.
    row_indexes: OnceCell<HashMap<Uuid, usize>>,
    credits: OnceCell<HashSet<(&'a AccountId, &'a Amount)>>,
    spellings: OnceCell<BTreeSet<String>>,
}

/// The markers of one label, bank and region. They are numbered from 0, one for each file.
#[derive(Default)]
struct Markers {
    count: u64,
    /// The first part of the last marker's note.
    last_file_note: Option<String>,
    has_other_spelling: bool,
    lacks_folded_marker: bool,
}

/// The markers that must be recorded before the first row is sent.
#[derive(Default)]
pub struct NewMarkers<'a> {
    markers: Vec<(&'a RowGroup, TransferRequest)>,
    /// Whether the rows may be sent only if no other file has the label.
    requires_new_label: bool,
}

/// What the ledger has of a file that its label permits.
pub struct CheckedRows<'a> {
    /// The positions of the rows that are recorded, by their indexes.
    pub recorded: BTreeMap<usize, Position>,
    pub new_markers: NewMarkers<'a>,
    /// The rebuilt rows of other labels, in the file's banks and regions.
    pub rebuilt_rows: Vec<Transfer>,
}

impl<'a> LabeledImport<'a> {
    pub fn new(
        label: &'a str,
        arguments: &'a Arguments,
        genesis: &Genesis,
        sender: &'a Sender<'a, TransferRequest>,
        rows: &'a Rows<TransferRequest>,
    ) -> Self {
        let row_groups = sender.list_partitions();
        let mut visited: HashSet<_> = row_groups.iter().map(|it| (it.bank, &*it.region)).collect();
        let regions =
            genesis.regions().iter().filter(|it| !arguments.skip_region.contains(&it.name));
        let pairs = regions
            .flat_map(|it| row_groups.iter().map(move |row_group| (row_group, it.name.as_str())));
        let pairs = pairs.filter(|&(row_group, region)| visited.insert((row_group.bank, region)));
        let other_row_groups = pairs.map(|(row_group, region)| RowGroup {
            client: row_group.client.clone(),
            region: region.to_owned(),
            bank: row_group.bank,
            row_indexes: Vec::new(),
        });
        Self {
            label,
            arguments,
            sender,
            rows,
            other_row_groups: other_row_groups.collect(),
            may_have_unmarked_imports: genesis.protocol_version() == ProtocolVersion::V1,
            file_note: format_file_note(rows.items.iter().map(|row| row.id)),
            spelling_digest: format_spelling_digest(label),
            row_indexes: OnceCell::new(),
            credits: OnceCell::new(),
            spellings: OnceCell::new(),
        }
    }

    /// Fails if the label is bound to other rows, or if it cannot find out.
    pub async fn check_rows(&self) -> Result<CheckedRows<'a>> {
        let row_groups = self.sender.list_partitions();
        let reads = row_groups
            .iter()
            .map(|row_group| self.read_markers(&row_group.client, &row_group.region));
        let markers = try_join_all(reads).await?;
        let has_watermark = markers.iter().any(|it| it.count > 0);
        let mut recorded = match has_watermark || self.may_have_unmarked_imports {
            true => self.sender.find_recorded_rows().await?,
            false => BTreeMap::new(),
        };
        let (mut rebuilt_rows, mut rebuilt_indexes) = (Vec::new(), HashSet::new());
        if recorded.len() < self.rows.items.len() {
            let reads = row_groups
                .iter()
                .map(|it| list_rebuilt_rows(&it.client, it, &self.arguments.search));
            for transfer in try_join_all(reads).await?.into_iter().flatten() {
                match self.get_row_indexes().get(&transfer.id) {
                    Some(&index) => {
                        rebuilt_indexes.insert(index);
                        recorded.insert(index, transfer.position);
                    }
                    None => rebuilt_rows.push(transfer),
                }
            }
        }
        if recorded.len() == self.rows.items.len() {
            return Ok(CheckedRows { recorded, new_markers: NewMarkers::default(), rebuilt_rows });
        }
        ensure!(!self.has_row_of_label(&rebuilt_rows)?, self.describe_new_rows(&recorded));
        ensure!(!markers.iter().any(|it| it.has_other_spelling), self.describe_other_spelling());
        let other_notes = markers.iter().filter_map(|it| it.last_file_note.as_ref());
        let other_notes: HashSet<_> = other_notes.filter(|&it| *it != self.file_note).collect();
        // A marker alone does not show that its import passed the check of the other regions.
        let has_lost_markers = !has_watermark
            && !recorded.is_empty()
            && recorded.keys().all(|it| rebuilt_indexes.contains(it));
        let requires_new_label = recorded.is_empty() || has_lost_markers;
        if self.arguments.allow_new_rows && !has_lost_markers {
            let get_id = |&index: &usize| self.rows.items[index].id;
            // The rebuilt rows can be the added ones of this file, whose marker is lost.
            let base_indexes = recorded.keys().filter(|it| !rebuilt_indexes.contains(it));
            let recorded_notes = [
                format_file_note(recorded.keys().map(get_id)),
                format_file_note(base_indexes.map(get_id)),
            ];
            ensure!(
                !recorded.is_empty()
                    && other_notes.iter().all(|&note| recorded_notes.contains(note))
                    && (has_watermark || !self.has_unmarked_row_of_other_file().await?),
                self.describe_missing_rows(recorded.len())
            );
        } else if !other_notes.is_empty()
            || !(has_watermark || requires_new_label)
            || (requires_new_label && self.is_used_in_other_region(true).await?)
            || (requires_new_label && self.has_unmarked_row_of_other_file().await?)
        {
            bail!(self.describe_new_rows(&recorded));
        }
        let note = [&self.file_note, SPELLING_SEPARATOR, &self.spelling_digest].concat();
        let mut new_markers = Vec::new();
        for (row_group, old) in row_groups.iter().zip(&markers) {
            let ids = [
                old.lacks_folded_marker
                    .then(|| compute_marker_id(MARKER_DOMAIN, 0, &fold_label(self.label))),
                (old.last_file_note.as_ref() != Some(&self.file_note))
                    .then(|| compute_label_marker_id(self.label, old.count)),
            ];
            new_markers.extend(
                ids.into_iter().flatten().map(|id| (row_group, build_marker(row_group, id, &note))),
            );
        }
        let new_markers = NewMarkers { markers: new_markers, requires_new_label };
        Ok(CheckedRows { recorded, new_markers, rebuilt_rows })
    }

    /// Sends the markers in one order, so that two imports with the same regions do not both fail.
    pub async fn record_markers(&self, new: NewMarkers<'_>) -> Result<()> {
        const CONFLICT: &str = "another file is being imported under the same --label";
        for (row_group, marker) in new.markers {
            ensure!(
                record_marker(row_group, &marker).await.context("cannot record the --label")?,
                CONFLICT
            );
        }
        // Of two imports that share no region, at least one now sees the marker of the other.
        ensure!(!(new.requires_new_label && self.is_used_in_other_region(false).await?), CONFLICT);
        Ok(())
    }

    fn describe_other_spelling(&self) -> String {
        format!(
            "the label {:?} was used before, and rows that were paid under another spelling of it \
             would be paid again.\n  \
             Pass the label exactly as before, with its case and white space, or import only the \
             further payments under a new --label.",
            self.label
        )
    }

    fn describe_new_rows(&self, recorded: &BTreeMap<usize, Position>) -> String {
        let row_count = self.rows.items.len();
        let first_index = (0..row_count).find(|index| !recorded.contains_key(index));
        format!(
            "the label {:?} was used before, and {} of {row_count} rows, from line {} on, are not \
             known to be in that file. A row that differs in any way, even in an invisible character \
             or its deadline, would be paid again.\n  \
             If they are payments of the earlier file, import that file, and spell the label as \
             before.\n  \
             If they are further payments, add them to that file and pass --allow-new-rows, or \
             import only them under a new --label.",
            self.label,
            row_count - recorded.len(),
            self.rows.lines[first_index.expect("a row is not recorded")]
        )
    }

    fn describe_missing_rows(&self, recorded_count: usize) -> String {
        format!(
            "--allow-new-rows only adds rows to a finished import, but the {recorded_count} rows of \
             this file that are recorded under the label {:?} are not that label's last file. A \
             changed row, or a row under another spelling of the label, would be paid again.\n  \
             Check the label, finish its import, and keep each of its rows unchanged; or import \
             only the further payments under a new --label, without --allow-new-rows.",
            self.label
        )
    }

    async fn read_markers(&self, client: &Client, region: &str) -> Result<Markers> {
        let mut markers = read_numbered_markers(self.label, client, region).await?;
        let (names, folded) = (list_other_marker_names(self.label), fold_label(self.label));
        let ids: Vec<_> = names.iter().map(|it| compute_marker_id(MARKER_DOMAIN, 0, it)).collect();
        for (name, marker) in names.iter().zip(lookup_sent_transfers(client, region, &ids).await?) {
            match marker {
                Some(it) => {
                    markers.has_other_spelling |= !get_note(&it).ends_with(&self.spelling_digest)
                }
                None => markers.lacks_folded_marker |= *name == folded,
            }
        }
        Ok(markers)
    }

    /// Finds an earlier file whose debit accounts were in another region. Fails if it finds none
    /// and a region does not answer.
    async fn is_used_in_other_region(&self, checks_rebuilt_rows: bool) -> Result<bool> {
        let searches = self.other_row_groups.iter().map(async |row_group| {
            let client = row_group.client.with_timeout(row_group.client.get_probe_timeout());
            let search = async {
                let markers = self.read_markers(&client, &row_group.region).await?;
                let has_marker = markers.count > 0 || markers.has_other_spelling;
                let rebuilt_rows = match checks_rebuilt_rows && !has_marker {
                    true => list_rebuilt_rows(&client, row_group, &self.arguments.search).await?,
                    false => Vec::new(),
                };
                anyhow::Ok((has_marker, rebuilt_rows))
            };
            (&row_group.region, search.await)
        });
        let mut errors = BTreeMap::new();
        for (region, result) in join_all(searches).await {
            match result {
                Ok((has_marker, rows)) if has_marker || self.has_row_of_label(&rows)? => {
                    return Ok(true);
                }
                Ok(_) => {}
                Err(error) => _ = errors.insert(region, error),
            }
        }
        let causes = errors.iter().map(|(region, error)| format!("{region} ({error:#})"));
        let options = errors.keys().map(|region| format!("--skip-region {region}"));
        ensure!(
            errors.is_empty(),
            "cannot check whether the label {:?} was used in {}.\n  \
             If no file under this label had a debit account there, pass {}.",
            self.label,
            Vec::from_iter(causes).join(", "),
            Vec::from_iter(options).join(" ")
        );
        Ok(false)
    }

    /// Searches the debits for a row that release 0.1.0 paid under the label, and that this file lacks.
    /// Fails if it finds a row under another spelling.
    async fn has_unmarked_row_of_other_file(&self) -> Result<bool> {
        if !self.may_have_unmarked_imports {
            return Ok(false);
        }
        let find_row = async |row_group: &RowGroup, debits: &[Debit]| {
            let ids = debits.iter().map(|debit| debit.id).filter(|id| {
                id.get_version_num() == DERIVED_ID_VERSION
                    && !self.get_row_indexes().contains_key(id)
            });
            let ids: Vec<_> = ids.collect();
            let found = lookup_sent_transfers(&row_group.client, &row_group.region, &ids).await?;
            let rows = found.iter().flatten().filter(|it| it.iso20022.is_none());
            Ok(self.has_row_of_label(rows)?.then_some(()))
        };
        let row_groups = self.sender.list_partitions().iter().chain(&self.other_row_groups);
        let (row_groups, search) =
            (row_groups.map(|row_group| (row_group, u64::MAX)), &self.arguments.search);
        let found =
            search_debits(row_groups, &self.rows.items, search, SearchScope::Banks, find_row);
        Ok(found.await?.is_some())
    }

    /// Returns whether the id of one of `transfers`, which this file lacks, is derived from the label.
    /// Fails if it finds a row under another spelling.
    fn has_row_of_label<'t>(
        &self,
        transfers: impl IntoIterator<Item = &'t Transfer>,
    ) -> Result<bool> {
        let mut tried_batches = HashSet::new();
        for transfer in transfers {
            let row = TransferRequest::from(transfer.clone());
            // The file can have the earlier ones of identical rows.
            let mut ids = (0..).map(|occurrence| compute_id(self.label, &row, occurrence));
            if ids.find(|id| !self.get_row_indexes().contains_key(id)) == Some(row.id) {
                return Ok(true);
            }
            // The rows of a batch share their block and label, so the thousands of spellings are
            // tried on one. `credits` selects a second one, because a block can have two batches.
            let credits = self.credits.get_or_init(|| {
                self.rows.items.iter().map(|row| (&row.credit_account, &row.amount)).collect()
            });
            let batch =
                (transfer.position.height, credits.contains(&(&row.credit_account, &row.amount)));
            let has_label = |label: &str| row.id == compute_id(label, &row, 0);
            if !has_label(NO_LABEL) && tried_batches.insert(batch) {
                let spellings = self.spellings.get_or_init(|| list_likely_spellings(self.label));
                ensure!(!spellings.iter().any(|it| has_label(it)), self.describe_other_spelling());
            }
        }
        Ok(false)
    }

    /// Returns the index of each row by its id.
    fn get_row_indexes(&self) -> &HashMap<Uuid, usize> {
        self.row_indexes.get_or_init(|| self.rows.items.iter().map(|row| row.id).zip(0..).collect())
    }
}

fn format_file_note(ids: impl Iterator<Item = Uuid>) -> String {
    format!("{FILE_NOTE_PREFIX}{:032x}", compute_file_digest(ids))
}

fn format_spelling_digest(label: &str) -> String {
    format!("{:032x}", compute_digest(label))
}

fn compute_label_marker_id(label: &str, number: u64) -> Uuid {
    compute_marker_id(MARKER_DOMAIN, number, &normalize_label(label))
}

/// Returns whether the last marker of `label` in any of `row_groups` is that of the file with `rows`.
pub async fn is_label_bound_to(
    label: &str,
    row_groups: &[RowGroup],
    rows: &[TransferRequest],
) -> Result<bool> {
    let file_note = Some(format_file_note(rows.iter().map(|row| row.id)));
    let reads = row_groups
        .iter()
        .map(|row_group| read_numbered_markers(label, &row_group.client, &row_group.region));
    Ok(try_join_all(reads).await?.iter().any(|it| it.last_file_note == file_note))
}

async fn read_numbered_markers(label: &str, client: &Client, region: &str) -> Result<Markers> {
    let (mut markers, spelling_digest) = (Markers::default(), format_spelling_digest(label));
    loop {
        let numbers = markers.count..markers.count + MARKERS_PER_LOOKUP;
        let ids: Vec<_> = numbers.map(|number| compute_label_marker_id(label, number)).collect();
        for marker in lookup_sent_transfers(client, region, &ids).await? {
            let Some(marker) = marker else { return Ok(markers) };
            let mut parts = get_note(&marker).split(SPELLING_SEPARATOR);
            markers.count += 1;
            markers.last_file_note = parts.next().map(str::to_owned);
            markers.has_other_spelling |=
                parts.next().is_some_and(|digest| digest != spelling_digest);
        }
    }
}
