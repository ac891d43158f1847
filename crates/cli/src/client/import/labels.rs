//! Records in the ledger which file was imported under a `--label`.
//!
//! A row's id depends on its content, so an edited row is a new payment, and only the user knows
//! whether it replaces one that was paid. An import therefore first sends a marker to each of its
//! banks and regions, whose id is derived from the label and whose note has digests of the file and
//! of the label's spelling. Of two concurrent imports, only one can record that id. A label
//! whose folded form differs from its normalized one also has a marker under the folded form.

use std::{
    cell::LazyCell,
    collections::{BTreeMap, HashSet},
};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::{join_all, try_join_all};
use zledger_client::{
    Client,
    api::{TransferRequest, Uuid},
};
use zledger_types::{Genesis, ProtocolVersion};

use super::{
    Rows,
    derived_ids::compute_id,
    earlier_debits::{Debit, SearchScope, search_debits},
    label_spellings::{
        fold_label, list_likely_spellings, list_other_marker_names, normalize_label,
    },
    markers::{
        build_marker, compute_digest, compute_file_digest, compute_marker_id, get_note,
        record_marker,
    },
    sender::{Lane, Sender, lookup_sent_transfers},
    transfers::Arguments,
};

const MARKER_DOMAIN: &str = "zledger import label 1";
const MARKERS_PER_LOOKUP: u64 = 64;
/// Precedes the digest of the spelling in a note. Release 0.2.0 wrote neither.
const SPELLING_SEPARATOR: &str = "; label ";
/// The UUID version of derived ids.
const DERIVED_ID_VERSION: usize = 8;

/// The rows of one file under a label.
pub struct LabeledImport<'a> {
    label: &'a str,
    arguments: &'a Arguments,
    sender: &'a Sender<'a, TransferRequest>,
    rows: &'a Rows<TransferRequest>,
    /// The file's banks in the regions where they have no row, unless those are skipped.
    other_lanes: Vec<Lane>,
    /// Release 0.1.0 sent no marker. It cannot read a later trust root.
    may_have_unmarked_imports: bool,
    /// The two parts of the note of this file's markers.
    file_note: String,
    spelling_digest: String,
}

/// The markers of one label, bank and region. They are numbered from 0, one for each file.
#[derive(Default)]
struct Markers {
    count: u64,
    is_last_of_this_file: bool,
    has_other_spelling: bool,
    lacks_folded_marker: bool,
    /// The height of the first marker that does not say how the label was spelled.
    unknown_spelling_height: Option<u64>,
}

/// The markers that must be recorded before the first row is sent.
#[derive(Default)]
pub struct NewMarkers<'a> {
    markers: Vec<(&'a Lane, TransferRequest)>,
    /// Whether the rows may be sent only if no other file has the label.
    requires_new_label: bool,
}

/// How an earlier import spelled the label.
enum Spelling {
    Same,
    Other,
}

impl<'a> LabeledImport<'a> {
    pub fn new(
        label: &'a str,
        arguments: &'a Arguments,
        genesis: &Genesis,
        sender: &'a Sender<'a, TransferRequest>,
        rows: &'a Rows<TransferRequest>,
    ) -> Self {
        let lanes = sender.list_lanes();
        let mut visited: HashSet<_> = lanes.iter().map(|it| (it.bank, &*it.region)).collect();
        let regions =
            genesis.regions().iter().filter(|it| !arguments.skip_region.contains(&it.name));
        let pairs = regions.flat_map(|it| lanes.iter().map(move |lane| (lane, it.name.as_str())));
        let pairs = pairs.filter(|&(lane, region)| visited.insert((lane.bank, region)));
        let other_lanes = pairs.map(|(lane, region)| Lane {
            client: lane.client.clone(),
            region: region.to_owned(),
            bank: lane.bank,
            row_indexes: Vec::new(),
        });
        Self {
            label,
            arguments,
            sender,
            rows,
            other_lanes: other_lanes.collect(),
            may_have_unmarked_imports: genesis.protocol_version() == ProtocolVersion::V1,
            file_note: format!("file {:032x}", compute_file_digest(&rows.items)),
            spelling_digest: format!("{:032x}", compute_digest(label)),
        }
    }

    /// Fails if a row is not recorded, and the label had another spelling or, without
    /// `--allow-new-rows`, was last used for another file. Also fails if it cannot find out.
    pub async fn check_rows(&self) -> Result<NewMarkers<'a>> {
        let lanes = self.sender.list_lanes();
        let reads = lanes.iter().map(|lane| self.read_markers(&lane.client, &lane.region));
        let markers = try_join_all(reads).await?;
        let recorded = self.sender.find_recorded_rows().await?;
        let indexes = 0..self.rows.items.len();
        let new_indexes: Vec<_> = indexes.filter(|index| !recorded.contains_key(index)).collect();
        if new_indexes.is_empty() {
            return Ok(NewMarkers::default());
        }
        ensure!(!markers.iter().any(|it| it.has_other_spelling), self.describe_other_spelling());
        let has_other_file = markers.iter().any(|it| it.count > 0 && !it.is_last_of_this_file);
        let allows_new_rows = self.arguments.allow_new_rows;
        // A marker alone does not show that its import passed the check of the other regions.
        let requires_new_label = !allows_new_rows && recorded.is_empty();
        let has_unmarked_row = !recorded.is_empty() && markers.iter().all(|it| it.count == 0);
        if (!allows_new_rows && (has_other_file || has_unmarked_row))
            || (requires_new_label && self.has_marker_in_other_region().await?)
        {
            bail!(self.describe_new_rows(&new_indexes));
        }
        if allows_new_rows || requires_new_label {
            match self.find_earlier_spelling(&markers, &new_indexes).await? {
                Some(Spelling::Same) => bail!(self.describe_new_rows(&new_indexes)),
                Some(Spelling::Other) => bail!(self.describe_other_spelling()),
                None => {}
            }
        }
        let note = [&self.file_note, SPELLING_SEPARATOR, &self.spelling_digest].concat();
        let mut new_markers = Vec::new();
        for (lane, old) in lanes.iter().zip(&markers) {
            let ids = [
                old.lacks_folded_marker
                    .then(|| compute_marker_id(MARKER_DOMAIN, 0, &fold_label(self.label))),
                (!old.is_last_of_this_file).then(|| self.compute_marker_id(old.count)),
            ];
            new_markers
                .extend(ids.into_iter().flatten().map(|id| (lane, build_marker(lane, id, &note))));
        }
        Ok(NewMarkers { markers: new_markers, requires_new_label })
    }

    /// Sends the markers in one order, so that two imports with the same regions do not both fail.
    pub async fn record_markers(&self, new: NewMarkers<'_>) -> Result<()> {
        const CONFLICT: &str = "another file is being imported under the same --label";
        for (lane, marker) in new.markers {
            ensure!(
                record_marker(lane, &marker).await.context("cannot record the --label")?,
                CONFLICT
            );
        }
        // Of two imports that share no region, at least one now sees the marker of the other.
        ensure!(!(new.requires_new_label && self.has_marker_in_other_region().await?), CONFLICT);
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

    fn describe_new_rows(&self, indexes: &[usize]) -> String {
        format!(
            "the label {:?} was used before, and {} of {} rows, from line {} on, are not known to \
             be in that file. A row that differs in any way, even in an invisible character or its \
             deadline, would be paid again.\n  \
             If those rows are further payments, pass --allow-new-rows, or import them under a new \
             --label.\n  \
             If they are payments of the earlier file, import that file.",
            self.label,
            indexes.len(),
            self.rows.items.len(),
            self.rows.lines[indexes[0]]
        )
    }

    fn compute_marker_id(&self, number: u64) -> Uuid {
        compute_marker_id(MARKER_DOMAIN, number, &normalize_label(self.label))
    }

    async fn read_markers(&self, client: &Client, region: &str) -> Result<Markers> {
        let mut markers = self.read_numbered_markers(client, region).await?;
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

    async fn read_numbered_markers(&self, client: &Client, region: &str) -> Result<Markers> {
        let mut markers = Markers::default();
        loop {
            let numbers = markers.count..markers.count + MARKERS_PER_LOOKUP;
            let ids: Vec<_> = numbers.map(|number| self.compute_marker_id(number)).collect();
            for marker in lookup_sent_transfers(client, region, &ids).await? {
                let Some(marker) = marker else { return Ok(markers) };
                let mut parts = get_note(&marker).split(SPELLING_SEPARATOR);
                markers.count += 1;
                markers.is_last_of_this_file = parts.next() == Some(&self.file_note);
                match parts.next() {
                    Some(digest) => markers.has_other_spelling |= digest != self.spelling_digest,
                    None => {
                        _ = markers.unknown_spelling_height.get_or_insert(marker.position.height)
                    }
                }
            }
        }
    }

    /// Finds an earlier file whose debit accounts were in another region. Fails if it finds none
    /// and a region does not answer.
    async fn has_marker_in_other_region(&self) -> Result<bool> {
        let searches = self.other_lanes.iter().map(async |lane| {
            let client = lane.client.with_timeout(lane.client.get_probe_timeout());
            (&lane.region, self.read_markers(&client, &lane.region).await)
        });
        let mut errors = BTreeMap::new();
        for (region, result) in join_all(searches).await {
            match result {
                Ok(markers) if markers.count > 0 || markers.has_other_spelling => return Ok(true),
                Ok(_) => {}
                Err(error) => _ = errors.insert(region, error),
            }
        }
        let causes = errors.iter().map(|(region, error)| format!("{region} ({error})"));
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

    /// Searches the debits for what the `markers` of the file's lanes cannot show: an import by
    /// release 0.1.0, or the spelling of one by 0.2.0. `--allow-new-rows` accepts the same spelling.
    async fn find_earlier_spelling(
        &self,
        markers: &[Markers],
        new_indexes: &[usize],
    ) -> Result<Option<Spelling>> {
        let lanes = self.sender.list_lanes();
        let heights = lanes.iter().zip(markers).filter_map(|(lane, markers)| {
            Some(((lane.bank, lane.region.clone()), markers.unknown_spelling_height?))
        });
        let unknown_spelling_heights: BTreeMap<_, _> = heights.collect();
        if !self.may_have_unmarked_imports && unknown_spelling_heights.is_empty() {
            return Ok(None);
        }
        let allows_new_rows = self.arguments.allow_new_rows;
        let new_rows = new_indexes.iter().map(|&index| &self.rows.items[index]);
        let new_ids: HashSet<_> = new_rows.clone().map(|row| row.id).collect();
        let new_credits: HashSet<_> = new_rows.map(|it| (&it.credit_account, &it.amount)).collect();
        let file_ids: HashSet<_> = self.rows.items.iter().map(|row| row.id).collect();
        let spellings = LazyCell::new(|| list_likely_spellings(self.label));
        let find_spelling = async |lane: &Lane, debits: &[Debit]| {
            let debits = debits.iter().filter(|it| {
                it.id.get_version_num() == DERIVED_ID_VERSION
                    && !file_ids.contains(&it.id)
                    && (!allows_new_rows || new_credits.contains(&(&it.payee, &it.amount)))
            });
            let ids: Vec<_> = debits.map(|debit| debit.id).collect();
            let debits = lookup_sent_transfers(&lane.client, &lane.region, &ids).await?;
            let marker_height = unknown_spelling_heights.get(&(lane.bank, lane.region.clone()));
            let mut tried_heights = HashSet::new();
            for debit in debits.into_iter().flatten().filter(|it| it.iso20022.is_none()) {
                let (height, debit) = (debit.position.height, TransferRequest::from(debit));
                let has_label = |label: &str| debit.id == compute_id(label, &debit, 0);
                if has_label(self.label) && !allows_new_rows {
                    return Ok(Some(Spelling::Same));
                }
                if has_label(self.label) || has_label("") {
                    continue;
                }
                let is_new_row_after_marker = marker_height.is_some_and(|&it| it <= height)
                    && new_ids.contains(&compute_id(self.label, &debit, 0));
                // The rows of a batch share their block and their label, so one of them is enough.
                if is_new_row_after_marker
                    || (self.may_have_unmarked_imports
                        && new_credits.contains(&(&debit.credit_account, &debit.amount))
                        && tried_heights.insert(height)
                        && spellings.iter().any(|spelling| has_label(spelling)))
                {
                    return Ok(Some(Spelling::Other));
                }
            }
            Ok(None)
        };
        let (other_lanes, scope) = match allows_new_rows {
            true => (&[][..], SearchScope::Payers),
            false => (&self.other_lanes[..], SearchScope::Banks),
        };
        let (lanes, search) = (lanes.iter().chain(other_lanes), &self.arguments.search);
        search_debits(lanes, &self.rows.items, search, scope, find_spelling).await
    }
}
