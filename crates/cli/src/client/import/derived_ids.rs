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
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use sha2::{Digest, Sha256};
use unicode_normalization::UnicodeNormalization;
use zledger_client::api::{AccountId, TransferRequest, Uuid};

use super::{
    Rows,
    earlier_debits::{Debit, SearchArguments, SearchScope, search_debits},
    sender::{PriorityClass, Sender},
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

/// Fails if a row that is not recorded differs from an earlier import's only in its deadline or in
/// the spelling of its reference, as after the file was saved or generated again.
pub async fn check_rows_are_unchanged(
    sender: &Sender<'_, TransferRequest>,
    rows: &Rows<TransferRequest>,
    recorded_indexes: &[usize],
    search: &SearchArguments,
) -> Result<()> {
    if recorded_indexes.len() == rows.items.len() {
        return Ok(());
    }
    let recorded_ids: HashSet<_> = recorded_indexes.iter().map(|&it| rows.items[it].id).collect();
    // Most searches find no debit with a derived id, and so need no map.
    let new_lines = LazyCell::new(|| {
        let pairs = rows.items.iter().zip(&rows.lines).rev();
        let pairs = pairs.filter(|(it, _)| !recorded_ids.contains(&it.id)).map(|(it, &line)| {
            let parties = [&it.debit_account, &it.credit_account];
            (compute_fingerprint(parties, &it.amount, it.reference.as_deref()), line)
        });
        pairs.collect::<HashMap<_, _>>()
    });
    let find_changed = async |_: &PriorityClass, debits: &[Debit]| {
        Ok(debits.iter().filter(|it| !recorded_ids.contains(&it.id)).find_map(|it| {
            let parties = [&it.payer, &it.payee];
            let fingerprint = compute_fingerprint(parties, &it.amount, it.reference.as_deref());
            Some((*new_lines.get(&fingerprint)?, it.id, it.time))
        }))
    };
    let found = search_debits(sender, &rows.items, search, SearchScope::Payers, find_changed).await;
    let Some((line, id, time)) = found.context("nothing was sent")? else { return Ok(()) };
    bail!(
        "line {line} equals transfer {id} of {time}, except perhaps for its deadline or the \
         spelling of its reference, and would be paid again; nothing was sent.\n  \
         If such rows are further payments, pass --allow-new-rows or a new --label."
    )
}

/// Ignores the reference's case, accents, white space, punctuation and leading zeros.
fn compute_fingerprint(parties: [&AccountId; 2], amount: &str, reference: Option<&str>) -> Uuid {
    let letters = reference.unwrap_or("").nfkd().filter(|character| character.is_alphanumeric());
    let text: String = letters.flat_map(char::to_lowercase).skip_while(|&it| it == '0').collect();
    let digest = Sha256::digest([parties[0], parties[1], amount, &text].join(" "));
    Uuid::new_v8(*digest.first_chunk().expect("SHA-256 has 32 bytes"))
}

/// A file that exists from the start of an import until each of its rows has a definite result.
/// Losing it costs only a question.
pub struct UnfinishedMarker(PathBuf);

impl UnfinishedMarker {
    pub fn locate(directory: &Path, transfers: &[TransferRequest]) -> Self {
        let sum = transfers.iter().fold(0_u128, |sum, it| sum.wrapping_add(it.id.as_u128()));
        Self(directory.join(format!("{sum:032x}.unfinished-import")))
    }

    pub fn is_recent(&self) -> bool {
        let modified_time = fs::metadata(&self.0).and_then(|metadata| metadata.modified());
        modified_time.is_ok_and(|time| time.elapsed().is_ok_and(|age| age < MARKER_LIFETIME))
    }

    pub fn create(&self) -> Result<()> {
        let directory = self.0.parent().expect("the path was joined");
        (fs::create_dir_all(directory).and_then(|()| fs::write(&self.0, ""))).with_context(|| {
            format!("cannot write {}; pass another --state-directory", self.0.display())
        })
    }

    pub fn remove(self) -> Result<()> {
        match fs::remove_file(&self.0) {
            Err(error) if error.kind() != std::io::ErrorKind::NotFound => {
                Err(error).with_context(|| format!("cannot remove {}", self.0.display()))
            }
            _ => Ok(()),
        }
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
        let marker = UnfinishedMarker::locate(directory.path(), &[]);
        assert!(!marker.is_recent());
        marker.create().unwrap();
        assert!(marker.is_recent());
        let old_time = std::time::SystemTime::now() - MARKER_LIFETIME;
        fs::File::open(&marker.0).unwrap().set_modified(old_time).unwrap();
        assert!(!marker.is_recent());
    }
}
