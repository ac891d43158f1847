//! The forms that the versions of the schemas give to the same content.

use crate::xml::Element;

/// The first version with the new name, the parent (empty for any), the old name and the new name.
const RENAMED_ELEMENTS: [(u8, &str, [&str; 2]); 6] = [
    (3, "FinInstnId", ["BIC", "BICFI"]),
    (3, "OrgId", ["BICOrBEI", "AnyBIC"]),
    (3, "ChrgsInf", ["Pty", "Agt"]),
    (7, "", ["PrvsInstgAgt", "PrvsInstgAgt1"]),
    (7, "", ["PrvsInstgAgtAcct", "PrvsInstgAgt1Acct"]),
    (7, "", ["AdmstnZn", "AdmstnZone"]),
];
/// The version that moved an element's value into a child, the element and the child.
const WRAPPED_VALUES: [(u8, &str, &str); 3] =
    [(3, "DscntApldAmt", "Amt"), (3, "TaxAmt", "Amt"), (8, "AdrTp", "Cd")];
/// The version that moved [`LOCATION_FIELDS`] from `RltdRmtInf` into [`LOCATION_NAME`].
const LOCATION_VERSION: u8 = 5;
const LOCATION_NAME: &str = "RmtLctnDtls";
const LOCATION_FIELDS: [[&str; 2]; 3] =
    [["RmtLctnMtd", "Mtd"], ["RmtLctnElctrncAdr", "ElctrncAdr"], ["RmtLctnPstlAdr", "PstlAdr"]];

/// The version that moved the value of `RltdDt` into `Dt`, beside a type that earlier ones lack.
const TYPED_DATE_VERSION: u8 = 11;
/// The children of `OrgnlTxRef` whose content later versions of pacs.004 wrap in `Pty`.
const PARTY_NAMES: [&str; 4] = ["UltmtDbtr", "Dbtr", "Cdtr", "UltmtCdtr"];

/// An element, and the name under which it is hashed.
pub(crate) type NamedElement<'a> = (&'a str, &'a Element);

/// The form in which elements are hashed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CanonicalForm {
    /// That of the message, as in every digest that covers a transfer id.
    Unchanged,
    Version2,
    Version3,
    Version5,
    Version7,
    Version8,
    New,
}

impl CanonicalForm {
    pub const ALL: [Self; 7] = [
        Self::Unchanged,
        Self::Version2,
        Self::Version3,
        Self::Version5,
        Self::Version7,
        Self::Version8,
        Self::New,
    ];

    /// Returns whether the changes of `version` apply, unless the form is that of the message.
    fn has_changes_of(self, version: u8) -> Option<bool> {
        let own_version = match self {
            Self::Unchanged => return None,
            Self::Version2 => 2,
            Self::Version3 => 3,
            Self::Version5 => 5,
            Self::Version7 => 7,
            Self::Version8 => 8,
            Self::New => u8::MAX,
        };
        Some(own_version >= version)
    }

    pub fn convert_name<'a>(self, parent: &str, name: &'a str) -> &'a str {
        let mut rows = RENAMED_ELEMENTS.iter().filter(|row| ["", parent].contains(&row.1));
        let row = rows.find(|(_, _, names)| names.contains(&name));
        row.and_then(|(version, _, names)| Some(names[usize::from(self.has_changes_of(*version)?)]))
            .unwrap_or(name)
    }

    /// Returns the element that has the value of `element`, and its children. A child that the
    /// message lacks is `element` itself, under the child's name.
    pub fn convert_content<'a>(
        self,
        (name, element): NamedElement<'a>,
    ) -> (Option<&'a Element>, Vec<NamedElement<'a>>) {
        if let Some(&(version, _, child_name)) = WRAPPED_VALUES.iter().find(|row| row.1 == name) {
            match (self.has_changes_of(version), &element.children[..]) {
                (Some(true), []) => return (None, vec![(child_name, element)]),
                (Some(false), [child]) if child.name == child_name && child.children.is_empty() => {
                    return (Some(child), Vec::new());
                }
                _ => {}
            }
        }
        if name == "RltdDt"
            && self.has_changes_of(TYPED_DATE_VERSION) == Some(false)
            && let Some(date) = element.list_children("Dt").next()
        {
            return (Some(date), Vec::new());
        }
        if name == LOCATION_NAME && element.name != name {
            return (
                None,
                element.children.iter().filter_map(|it| rename_field(it, true)).collect(),
            );
        }
        let is_grouped = self.has_changes_of(LOCATION_VERSION).filter(|_| name == "RltdRmtInf");
        let (mut children, mut group) = (Vec::new(), None);
        for child in &element.children {
            let list_old_fields = || -> Option<Vec<_>> {
                child.children.iter().map(|it| rename_field(it, false)).collect()
            };
            if is_grouped == Some(true) && rename_field(child, true).is_some() {
                group = Some((LOCATION_NAME, element));
            } else if is_grouped == Some(false)
                && child.name == LOCATION_NAME
                && let Some(fields) = list_old_fields()
            {
                children.extend(fields);
            } else {
                children.push((self.convert_name(name, &child.name), child));
            }
        }
        children.extend(group);
        (Some(element), children)
    }
}

/// Returns the `TxInf` of a pacs.004 with its parties in the form of the other versions, if it has any.
pub(crate) fn convert_parties(transaction: &Element) -> Option<Element> {
    let is_party = |it: &Element| PARTY_NAMES.contains(&it.name.as_str());
    let index = transaction.children.iter().position(|it| it.name == "OrgnlTxRef")?;
    transaction.children[index].children.iter().find(|it| is_party(it))?;
    let mut converted = transaction.clone();
    for party in converted.children[index].children.iter_mut().filter(|it| is_party(it)) {
        party.children = match &party.children[..] {
            [child] if child.name == "Pty" => child.children.clone(),
            _ => {
                let mut wrapper = party.clone();
                wrapper.name = "Pty".into();
                vec![wrapper]
            }
        };
    }
    Some(converted)
}

/// Iterates over the names that the element `new_name` has in any version.
pub(crate) fn list_names(new_name: &'static str) -> impl Iterator<Item = &'static str> {
    let rows = RENAMED_ELEMENTS.iter().filter(move |(_, _, names)| names[1] == new_name);
    std::iter::once(new_name).chain(rows.map(|(_, _, names)| names[0]))
}

/// Returns `field` under its other name in [`LOCATION_FIELDS`], which is the new one if `is_new`.
fn rename_field(field: &Element, is_new: bool) -> Option<NamedElement<'_>> {
    let names = LOCATION_FIELDS.iter().find(|names| field.name == names[usize::from(!is_new)])?;
    Some((names[usize::from(is_new)], field))
}
