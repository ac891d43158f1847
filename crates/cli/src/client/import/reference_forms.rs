//! References that differ only in Unicode form, invisible characters or the kind and length of
//! their white space look equal, and saving a file can turn one into another. A row's id depends on
//! the exact text, so the checks for a repeated file compare the canonical form.

use unicode_normalization::UnicodeNormalization;
use zledger_client::api::{TransferRequest, Uuid};

use super::{
    derived_ids::{NO_LABEL, derive_ids},
    label_spellings::is_invisible,
};

/// Changing the result would hide earlier content markers.
pub fn canonicalize_reference(reference: &str) -> String {
    let is_kept = |&it: &char| it.is_ascii() || it.is_whitespace() || !is_invisible(it);
    let text: String = reference.chars().filter(is_kept).nfkc().collect();
    Vec::from_iter(text.split_whitespace()).join(" ")
}

/// Returns the ids that `rows` have without a label in each form of their references, or `None`
/// for a form that changes no row. The canonical form is the first. Release 0.4.0 marked a file only
/// in the form that it had, which can be one of the others.
pub fn derive_ids_by_form(rows: &[TransferRequest]) -> [Option<Vec<Uuid>>; 3] {
    let forms: [fn(&str) -> String; 3] =
        [canonicalize_reference, |it| it.nfc().collect(), |it| it.nfd().collect()];
    forms.map(|convert| {
        let convert_row = |row: &TransferRequest| {
            row.reference.as_deref().map(convert).filter(|it| !it.is_empty())
        };
        rows.iter().any(|row| convert_row(row) != row.reference).then(|| {
            let rows =
                rows.iter().map(|it| TransferRequest { reference: convert_row(it), ..it.clone() });
            derive_ids(NO_LABEL, &Vec::from_iter(rows))
        })
    })
}
