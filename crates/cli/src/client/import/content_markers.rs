//! The notes of content markers, and what a bank's markers show about the releases that sent them.

use std::{collections::HashMap, ops::Range};

use anyhow::Result;
use zledger_client::{
    Error, ListQuery,
    api::{ProblemCode, Transfer, TransferRequest},
};
use zledger_types::{IMPORT_MARKER_PREFIX, MAX_REFERENCE_BYTES};

use super::{
    derived_ids::compute_id,
    earlier_debits::{SearchArguments, list_transfers},
    labels::{FILE_NOTE_PREFIX, SPELLING_SEPARATOR},
    markers::{compute_digest, get_note, list_marker_accounts},
    sender::RowGroup,
};

const CONTENT_PREFIX: &str = "rows ";
/// Separates the digest of the label from its text.
const LABEL_SEPARATOR: &str = " of label ";

/// The imports of one bank and region after its start marker.
#[derive(Default)]
pub struct LaterImports {
    /// Whether one may be of a release before 0.4.0, because no content marker follows its file's marker.
    pub has_unmarked_import: bool,
    /// The label of each content marker, and the heights from it to that label's next file, in the
    /// order of the chain.
    labels: Vec<(String, Range<u64>)>,
}

impl LaterImports {
    /// Reads the markers above `start_height`. The markers of `own_label` count as marked.
    pub async fn read(
        row_group: &RowGroup,
        start_height: u64,
        own_label: &str,
        search: &SearchArguments,
    ) -> Result<Self> {
        let [account, _] = list_marker_accounts(row_group);
        let query = ListQuery { account: Some(account), ..ListQuery::default() };
        let markers = match list_transfers(row_group, query, search, |_| true).await {
            // A replica of release 0.3.0 has no listing.
            Err(error) if error.downcast_ref().is_some_and(is_unknown_route) => {
                return Ok(Self { has_unmarked_import: true, labels: Vec::new() });
            }
            result => result?,
        };
        let notes = markers.iter().map(|it| (get_note(it), it.position.height));
        Ok(Self::from_notes(notes, start_height, own_label))
    }

    /// `notes` has the note and the height of each marker, in the order of the chain. A release
    /// with content markers sends one after the marker of each file, so it is the file that counts
    /// as marked: an earlier release can add rows to the same label.
    fn from_notes<'a>(
        notes: impl Iterator<Item = (&'a str, u64)>,
        start_height: u64,
        own_label: &str,
    ) -> Self {
        let (mut imports, own_digest) = (Self::default(), format_label_digest(own_label));
        // By the digest of a label: the indexes in `labels` of its last file, and the note of a
        // last file that has no content marker.
        let (mut open_indexes, mut unmarked_files) = (HashMap::<_, Vec<_>>::new(), HashMap::new());
        for (note, height) in notes {
            if let Some((digest, text)) = parse_content_note(note) {
                unmarked_files.remove(digest);
                open_indexes.entry(digest).or_default().push(imports.labels.len());
                imports.labels.push((text.to_owned(), height..u64::MAX));
                continue;
            }
            if height <= start_height {
                continue;
            }
            // A label's marker has a longer digest, which ends with that of its content marker.
            let spelling = note.split_once(SPELLING_SEPARATOR).map(|(_, digest)| digest);
            let closed_indexes = match spelling.and_then(|it| it.get(own_digest.len()..)) {
                Some(digest) => {
                    let previous = unmarked_files.insert(digest, note);
                    imports.has_unmarked_import |=
                        digest != own_digest && previous.is_some_and(|it| it != note);
                    open_indexes.remove(digest).unwrap_or_default()
                }
                None => {
                    imports.has_unmarked_import = true;
                    // The marker of a file of release 0.2.0 can be that of any label.
                    match note.starts_with(FILE_NOTE_PREFIX) {
                        true => open_indexes.drain().flat_map(|(_, indexes)| indexes).collect(),
                        false => Vec::new(),
                    }
                }
            };
            closed_indexes.into_iter().for_each(|index| imports.labels[index].1.end = height);
        }
        imports.has_unmarked_import |= unmarked_files.keys().any(|&it| it != own_digest);
        imports
    }

    /// Returns whether the id of `transfer` is derived from a label whose file then had a content
    /// marker, and from an occurrence below `occurrence_count`.
    pub fn is_marked_row(&self, transfer: Transfer, occurrence_count: u64) -> bool {
        let (height, row) = (transfer.position.height, TransferRequest::from(transfer));
        let mut labels = self.labels.iter().rev().filter(|(_, it)| it.contains(&height));
        labels.any(|(label, _)| {
            (0..occurrence_count).rev().any(|it| compute_id(label, &row, it) == row.id)
        })
    }
}

fn is_unknown_route(error: &Error) -> bool {
    error.has_code(ProblemCode::MethodNotAllowed) || error.has_code(ProblemCode::NotFound)
}

/// Has as much of `label` as fits into a reference.
pub fn format_content_note(label: &str) -> String {
    let (digest, text) = (format_label_digest(label), label.replace(char::is_control, " "));
    let mut note = format!("{CONTENT_PREFIX}{digest}{LABEL_SEPARATOR}{text}");
    note.truncate(note.floor_char_boundary(MAX_REFERENCE_BYTES - IMPORT_MARKER_PREFIX.len()));
    note
}

/// Returns the digest and the text of the label, or `None` for the note of another kind of marker.
pub fn parse_content_note(note: &str) -> Option<(&str, &str)> {
    note.strip_prefix(CONTENT_PREFIX)?.split_once(LABEL_SEPARATOR)
}

fn format_label_digest(label: &str) -> String {
    format!("{:016x}", compute_digest(label) as u64)
}
