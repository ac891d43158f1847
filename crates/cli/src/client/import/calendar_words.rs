//! The names of months and weekdays in the languages of common spreadsheets.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    sync::LazyLock,
};

use pure_rust_locales::{Locale, locale_match};

use super::repertoires::fold_text;

/// A language has several locales if their month names differ.
const LOCALE_NAMES: &str = "af_ZA ar_EG ar_SY az_AZ be_BY bg_BG bn_BD bs_BA ca_ES cs_CZ cy_GB da_DK \
    de_AT de_DE el_GR en_US es_ES es_PE et_EE eu_ES fa_IR fi_FI fil_PH fr_FR ga_IE gl_ES he_IL hi_IN \
    hr_HR hu_HU hy_AM id_ID is_IS it_IT ka_GE kk_KZ lb_LU lt_LT lv_LV mk_MK ms_MY mt_MT nb_NO nl_NL \
    pl_PL pt_BR ro_RO ru_RU sk_SK sl_SI sq_AL sr_RS sv_SE sw_KE th_TH tr_TR uk_UA ur_PK uz_UZ";
/// The lengths of the prefixes that abbreviate a month's name.
const ABBREVIATION_LENGTHS: [usize; 2] = [3, 4];
/// The words of long date formats that are no field, as in `1 de marzo de 2027`.
const LITERAL_WORDS: [&str; 9] = ["de", "del", "den", "feira", "r", "roku", "г", "года", "р"];

#[derive(Default)]
struct MonthWord {
    /// The index of each locale that has the word, with the month's number there.
    meanings: BTreeSet<(usize, u32)>,
    /// The indexes of the locales in which it is a name, and not only a prefix of one.
    name_locales: BTreeSet<usize>,
}

/// By the folded word.
static MONTHS: LazyLock<HashMap<String, MonthWord>> = LazyLock::new(|| {
    let mut months = HashMap::<_, MonthWord>::new();
    for (locale_index, locale) in list_locales().enumerate() {
        for (name, number) in list_month_names(locale).flat_map(|names| names.iter().zip(1..)) {
            // A name can start with a preposition, as in `de març`.
            let name = fold_text(name.trim().rsplit(' ').next().unwrap_or(name));
            months.entry(name.clone()).or_default().name_locales.insert(locale_index);
            let prefixes = ABBREVIATION_LENGTHS.map(|length| name.chars().take(length).collect());
            // Spreadsheets abbreviate `März` differently from the locale data.
            let alias = (name == "marz").then(|| "mrz".to_owned());
            for word in prefixes.into_iter().chain(alias).chain([name]) {
                months.entry(word).or_default().meanings.insert((locale_index, number));
            }
        }
    }
    months
});

static WEEKDAYS: LazyLock<HashSet<String>> = LazyLock::new(|| {
    let lists = list_locales()
        .flat_map(|it| [locale_match!(it => LC_TIME::DAY), locale_match!(it => LC_TIME::ABDAY)]);
    lists.flatten().map(|name| fold_text(name)).collect()
});

fn list_locales() -> impl Iterator<Item = Locale> {
    LOCALE_NAMES.split(' ').map(|name| Locale::try_from(name).expect("a constant"))
}

/// Iterates over the full and abbreviated lists of 12 names, in each grammatical case.
fn list_month_names(locale: Locale) -> impl Iterator<Item = &'static [&'static str]> {
    let lists = [
        Some(locale_match!(locale => LC_TIME::MON)),
        Some(locale_match!(locale => LC_TIME::ABMON)),
        locale_match!(locale => LC_TIME::ALT_MON),
        locale_match!(locale => LC_TIME::AB_ALT_MON),
    ];
    lists.into_iter().flatten()
}

/// Returns the numbers of the months that the folded `word` names in any language.
pub fn list_months(word: &str) -> BTreeSet<u32> {
    MONTHS.get(word).into_iter().flat_map(|it| &it.meanings).map(|&(_, number)| number).collect()
}

/// Returns whether the folded words can name one month. If both are names in one language, no translation
/// counts, because `listopad` is November in Polish and October in Croatian.
pub fn can_be_same_month(left: &str, right: &str) -> bool {
    let Some((left, right)) = MONTHS.get(left).zip(MONTHS.get(right)) else { return false };
    if left.name_locales.is_disjoint(&right.name_locales) {
        left.meanings.iter().any(|left| right.meanings.iter().any(|right| left.1 == right.1))
    } else {
        !left.meanings.is_disjoint(&right.meanings)
    }
}

/// Returns whether a date has the same value without the folded `word`.
pub fn is_redundant_word(word: &str) -> bool {
    WEEKDAYS.contains(word) || LITERAL_WORDS.contains(&word)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_names_of_different_months_differ_in_every_locale() {
        for locale in list_locales() {
            let names = locale_match!(locale => LC_TIME::ALT_MON);
            let names = names.unwrap_or(locale_match!(locale => LC_TIME::MON));
            for (index, left) in names.iter().enumerate() {
                for right in &names[..index] {
                    let is_same = can_be_same_month(&fold_text(left), &fold_text(right));
                    assert!(!is_same, "{locale}: {left} and {right}");
                }
            }
        }
    }
}
