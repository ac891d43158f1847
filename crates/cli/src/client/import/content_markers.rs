//! The notes of content markers, and what a bank's markers show about the releases that sent them.

use std::collections::HashSet;

use anyhow::Result;
use zledger_client::{
    Error, ListQuery,
    api::{ProblemCode, Transfer, TransferRequest},
};
use zledger_types::{IMPORT_MARKER_PREFIX, MAX_REFERENCE_BYTES};

use super::{
    derived_ids::compute_id,
    earlier_debits::{SearchArguments, list_transfers},
    labels::SPELLING_SEPARATOR,
    markers::{compute_digest, get_note, list_marker_accounts},
    sender::RowGroup,
};

const CONTENT_PREFIX: &str = "rows ";
/// Separates the digest of the label from its text.
const LABEL_SEPARATOR: &str = " of label ";

/// The imports of one bank and region after its start marker.
#[derive(Default)]
pub struct LaterImports {
    /// Whether one may be of a release before 0.4.0, because its label has no content marker.
    pub has_unmarked_import: bool,
    /// The label and the height of each content marker, in the order of the chain.
    labels: Vec<(String, u64)>,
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
        let contents =
            markers.iter().filter_map(|it| Some((parse_content_note(get_note(it))?, it)));
        let own_digest = format_label_digest(own_label);
        let digests: HashSet<_> =
            contents.clone().map(|((digest, _), _)| digest).chain([&*own_digest]).collect();
        // A label's marker has a longer digest, which ends with that of its content marker.
        let is_marked = |note: &str| {
            let spelling = note.split_once(SPELLING_SEPARATOR).map(|(_, digest)| digest);
            let digest = spelling.and_then(|it| it.get(own_digest.len()..));
            parse_content_note(note).is_some() || digest.is_some_and(|it| digests.contains(it))
        };
        let mut later_markers = markers.iter().filter(|it| it.position.height > start_height);
        Ok(Self {
            has_unmarked_import: later_markers.any(|it| !is_marked(get_note(it))),
            labels: contents.map(|((_, text), it)| (text.to_owned(), it.position.height)).collect(),
        })
    }

    /// Returns whether the id of `transfer` is derived from a label with a content marker, and from
    /// an occurrence below `occurrence_count`.
    pub fn is_marked_row(&self, transfer: Transfer, occurrence_count: u64) -> bool {
        let (height, row) = (transfer.position.height, TransferRequest::from(transfer));
        let mut labels = self.labels.iter().rev().filter(|(_, it)| *it <= height);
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
