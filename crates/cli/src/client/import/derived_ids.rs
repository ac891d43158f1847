//! Ids for a file without an id column.
//!
//! A row's id is a hash of the label, its canonical content, and the number of identical rows
//! above it. Saving the file in another format, sorting it or correcting another row changes no
//! id, so the ledger pays the row once. The content cannot say whether an identical row is the
//! same payment or a new one, so the user must: for one file with `--allow-identical-rows`, and for
//! an earlier import with `--resume` or `--label`. Only an import that this machine has recently
//! left unfinished continues by itself.

use std::{
    cell::LazyCell,
    collections::{HashMap, HashSet},
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use sha2::{Digest, Sha256};
use zledger_client::api::{TransferRequest, Uuid};

use super::{
    Rows,
    earlier_debits::{Debit, SearchArguments, SearchScope, search_debits},
    sender::{Lane, Sender},
    similar_rows::{RoundedForms, SimilarRows},
    unchecked_rows::UncheckedRows,
};

/// Changing what is hashed would make a repeated import pay again.
const ID_DOMAIN: &str = "zledger import id 1";
/// Shorter than the interval of a daily payment file.
const MARKER_LIFETIME: Duration = Duration::from_secs(12 * 3600);

pub struct IdDeriver<'a> {
    label: &'a str,
    allows_identical_rows: bool,
    /// By the id of a content's first row: that row's line, and the number of rows so far.
    occurrences: HashMap<Uuid, (u64, u64)>,
}

impl<'a> IdDeriver<'a> {
    pub fn new(label: Option<&'a str>, allows_identical_rows: bool) -> Self {
        Self { label: label.unwrap_or(""), allows_identical_rows, occurrences: HashMap::new() }
    }

    /// Returns the id of the next row, whose own id is ignored.
    pub fn derive_id(&mut self, line: u64, transfer: &TransferRequest) -> Result<Uuid> {
        let first_id = compute_id(self.label, transfer, 0);
        let (first_line, count) = self.occurrences.entry(first_id).or_insert((line, 0));
        *count += 1;
        ensure!(
            *count == 1 || self.allows_identical_rows,
            "the row is identical to line {first_line}; remove it if it is a duplicate, or pass \
             --allow-identical-rows if it is another payment"
        );
        Ok(if *count == 1 { first_id } else { compute_id(self.label, transfer, *count - 1) })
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

/// Fails if any row is recorded. `indexes` are those of the recorded rows.
pub fn check_rows_are_new(rows: &Rows<TransferRequest>, indexes: &[usize]) -> Result<()> {
    let Some(&first_index) = indexes.iter().min() else { return Ok(()) };
    bail!(
        "{} of {} rows, from line {} on, equal rows of an earlier import, and the file has no id \
         column to say whether they are the same payments; nothing was sent.\n  \
         If they are the same, pass --resume: it sends only the others, and lists every result.\n  \
         If they are new, pass a --label that was not used before, such as today's date.",
        indexes.len(),
        rows.items.len(),
        rows.lines[first_index]
    )
}

/// Fails if a row that is not recorded differs from an earlier transfer only in its id, its deadline
/// or the spelling of its reference, as after the file was saved or generated again.
/// Also fails if one of `unchecked_rows` matches a debit that no row of the file accounts for.
pub async fn check_rows_are_unchanged(
    sender: &Sender<'_, TransferRequest>,
    rows: &Rows<TransferRequest>,
    recorded_indexes: &[usize],
    search: &SearchArguments,
    is_resumed: bool,
    unchecked_rows: &UncheckedRows<'_>,
) -> Result<()> {
    if recorded_indexes.len() == rows.items.len() {
        return Ok(());
    }
    let recorded_ids: HashSet<_> = recorded_indexes.iter().map(|&it| rows.items[it].id).collect();
    let is_recorded = |id| recorded_ids.contains(&id);
    let new_indexes = (0..rows.items.len()).filter(|&it| !is_recorded(rows.items[it].id));
    let new_rows = LazyCell::new(|| SimilarRows::new(&rows.items, new_indexes.clone(), is_resumed));
    // `--allow-identical-rows` has permitted a further copy of one of the file's recorded rows.
    let distinct_rows = LazyCell::new(|| {
        let is_distinct = |&index: &usize| !is_recorded(compute_id("", &rows.items[index], 0));
        SimilarRows::new(&rows.items, new_indexes.clone().filter(is_distinct), is_resumed)
    });
    // A batch of an earlier run can arrive during the search.
    let new_ids: HashSet<_> = new_indexes.clone().map(|it| rows.items[it].id).collect();
    let find_unchecked_row =
        |debit: &Debit| unchecked_rows.find_row(debit).filter(|_| !is_recorded(debit.id));
    let find_changed = async |_: &Lane, debits: &[Debit]| {
        let neighbors = RoundedForms::from_debits(debits);
        Ok(debits.iter().filter(|it| !new_ids.contains(&it.id)).find_map(|debit| {
            let candidates = if is_recorded(debit.id) { &*distinct_rows } else { &*new_rows };
            let similar_index = candidates.find_row_with_neighbors(debit, &neighbors);
            let index = similar_index.or_else(|| find_unchecked_row(debit))?;
            Some((rows.lines[index], debit.id, debit.time, similar_index.is_some()))
        }))
    };
    let lanes = sender.list_lanes().iter();
    let found = search_debits(lanes, &rows.items, search, SearchScope::Payers, find_changed).await;
    let Some((line, id, time, is_similar)) = found.context("nothing was sent")? else {
        return Ok(());
    };
    ensure!(
        is_similar,
        "line {line} equals transfer {id} of {time} in its accounts and amount. That transfer may \
         belong to another form of this file, and no row of this file has it, so the row \
         may be that payment with a changed reference; nothing was sent.\n  \
         If it is, restore the reference or remove the row.\n  \
         If such rows are further payments, add --allow-new-rows. If no row of this file was sent \
         before, omit --resume or pass a new --label instead."
    );
    bail!(
        "line {line} equals transfer {id} of {time}, except perhaps for its deadline or the \
         spelling of its reference, and would be paid again; nothing was sent.\n  \
         If such rows are further payments, pass --allow-new-rows or a new --label."
    )
}

/// A file that exists from the start of an import until each of its rows has a definite result.
/// It has the `run_id`, and is locked while the import runs. Losing it costs only a question.
pub struct UnfinishedMarker {
    path: PathBuf,
    locked_file: Option<File>,
    /// Identifies the runs of this import in the ledger.
    pub run_id: u64,
    /// Whether a recent run left the file, and has ended.
    pub is_continued: bool,
}

impl UnfinishedMarker {
    pub fn locate(directory: &Path, transfers: &[TransferRequest]) -> Self {
        let sum = transfers.iter().fold(0_u128, |sum, it| sum.wrapping_add(it.id.as_u128()));
        let path = directory.join(format!("{sum:032x}.unfinished-import"));
        let is_recent = |metadata: fs::Metadata| {
            let age = metadata.modified().ok().and_then(|time| time.elapsed().ok());
            // A run that finishes removes the file before it unlocks it.
            metadata.nlink() > 0 && age.is_some_and(|age| age < MARKER_LIFETIME)
        };
        let locked_file = (File::options().read(true).write(true).open(&path).ok())
            .filter(|file| file.try_lock().is_ok() && file.metadata().is_ok_and(is_recent));
        let run_id = locked_file.as_ref().and_then(|it| io::read_to_string(it).ok()?.parse().ok());
        let (run_id, is_continued) = (run_id.unwrap_or_else(rand::random), locked_file.is_some());
        Self { path, locked_file, run_id, is_continued }
    }

    pub fn create(&mut self) -> Result<()> {
        match self.write_run_id() {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                bail!("another process is importing the same rows; nothing was sent")
            }
            result => result.with_context(|| {
                format!("cannot write {}; pass another --state-directory", self.path.display())
            }),
        }
    }

    pub fn remove(self) -> Result<()> {
        match fs::remove_file(&self.path) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                Err(error).with_context(|| format!("cannot remove {}", self.path.display()))
            }
            _ => Ok(()),
        }
    }

    fn write_run_id(&mut self) -> io::Result<()> {
        fs::create_dir_all(self.path.parent().expect("the path was joined"))?;
        let mut file = File::options().create(true).append(true).open(&self.path)?;
        if self.locked_file.is_none() {
            file.try_lock()?;
            self.locked_file = Some(file.try_clone()?);
        }
        file.set_len(0)?;
        file.write_all(self.run_id.to_string().as_bytes())?;
        file.sync_data()
    }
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
            deadline: None,
        };
        assert_eq!(
            compute_id("a", &transfer, 1).to_string(),
            "caa54466-b632-82e9-a8ec-d886ce9ef6b2"
        );
    }

    #[test]
    fn marker_expires() {
        let directory = tempfile::tempdir().unwrap();
        let locate = || UnfinishedMarker::locate(directory.path(), &[]);
        let mut marker = locate();
        assert!(!marker.is_continued);
        marker.create().unwrap();
        assert!(!locate().is_continued && locate().create().is_err());
        marker.locked_file = None;
        assert!(locate().is_continued);
        assert_eq!(locate().run_id, marker.run_id);
        let old_time = std::time::SystemTime::now() - MARKER_LIFETIME;
        File::open(&marker.path).unwrap().set_modified(old_time).unwrap();
        assert!(!locate().is_continued);
    }
}
