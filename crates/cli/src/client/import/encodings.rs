//! Recognizes two texts as the same bytes, read with different values of `--encoding`.

use std::{borrow::Cow, collections::BTreeSet};

use encoding_rs::*;

/// Their decoders accept byte sequences that their encoders never produce.
static IRREVERSIBLE_ENCODINGS: [&Encoding; 4] = [BIG5, EUC_JP, GB18030, SHIFT_JIS];
/// The other encodings in which a header is ASCII and a reference needs no control character.
static REVERSIBLE_ENCODINGS: [&Encoding; 31] = [
    UTF_8,
    EUC_KR,
    GBK,
    IBM866,
    KOI8_R,
    KOI8_U,
    MACINTOSH,
    X_MAC_CYRILLIC,
    X_USER_DEFINED,
    WINDOWS_874,
    WINDOWS_1250,
    WINDOWS_1251,
    WINDOWS_1252,
    WINDOWS_1253,
    WINDOWS_1254,
    WINDOWS_1255,
    WINDOWS_1256,
    WINDOWS_1257,
    WINDOWS_1258,
    ISO_8859_2,
    ISO_8859_3,
    ISO_8859_4,
    ISO_8859_5,
    ISO_8859_6,
    ISO_8859_7,
    ISO_8859_8,
    ISO_8859_10,
    ISO_8859_13,
    ISO_8859_14,
    ISO_8859_15,
    ISO_8859_16,
];

pub fn list_encodings() -> impl Iterator<Item = &'static Encoding> {
    IRREVERSIBLE_ENCODINGS.iter().chain(&REVERSIBLE_ENCODINGS).copied()
}

/// Returns the bytes of `text` in each encoding that has all of its characters, and as UTF-8 what the
/// irreversible encodings read from those bytes. Two readings of the same bytes share an element.
pub fn list_encoded_forms(text: &str) -> BTreeSet<Vec<u8>> {
    let encoded = list_encodings().filter_map(|encoding| {
        let (bytes, _, has_unmappable) = encoding.encode(text);
        (!has_unmappable).then(|| bytes.into_owned())
    });
    let mut forms = BTreeSet::new();
    for bytes in BTreeSet::from_iter(encoded) {
        let readings = (IRREVERSIBLE_ENCODINGS.iter())
            .filter_map(|it| it.decode_without_bom_handling_and_without_replacement(&bytes));
        forms.extend(readings.map(Cow::into_owned).map(String::into_bytes));
        forms.insert(bytes);
    }
    forms
}

#[cfg(test)]
mod tests {
    use super::*;

    fn have_common_form(left: &str, right: &str) -> bool {
        !list_encoded_forms(left).is_disjoint(&list_encoded_forms(right))
    }

    #[test]
    fn every_misreading_shares_a_form_with_its_original() {
        let encodings = || IRREVERSIBLE_ENCODINGS.iter().chain(&REVERSIBLE_ENCODINGS);
        for original in ["三月工資", "給与サンプル", "三月工资 3", "급여", "Зарплата", "Müller"]
        {
            for (bytes, ..) in encodings().map(|it| it.encode(original)).filter(|it| !it.2) {
                for text in encodings()
                    .filter_map(|it| it.decode_without_bom_handling_and_without_replacement(&bytes))
                {
                    assert!(have_common_form(original, &text), "{original} as {text}");
                }
            }
        }
        assert!(!have_common_form("三月工资", "四月工资"));
        assert!(!have_common_form("Аренда март", "Аренда июнь"));
    }
}
