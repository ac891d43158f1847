//! The banks and accounts that a transaction names.

use compact_str::{CompactString, format_compact};
use zledger_types::{BankId, Directory, Genesis};

use crate::StatusReason;
use crate::canonical_form::list_names;
use crate::xml::Element;

/// Longer than any account id of the ledger.
const MAX_ACCOUNT_ID_BYTES: usize = 64;

/// One side of a payment, as the message names it.
#[derive(Debug, Default)]
pub(crate) struct Party {
    /// The ledger account in the party's or its agent's own element. On the debtor's side, it
    /// alone can select another region than the sender's home.
    pub ledger_account: Option<String>,
    /// The BIC and member id of each bank, from the one nearest to the ledger to the farthest.
    agents: Vec<Vec<String>>,
}

/// An id in an account element.
#[derive(Clone, Debug)]
pub(crate) struct NamedAccount {
    pub element_name: &'static str,
    pub id: CompactString,
    pub currency: Option<CompactString>,
}

impl Party {
    pub fn read_debtor(
        transaction: &Element,
        agent: Option<&Element>,
    ) -> Result<Self, StatusReason> {
        Self::read(transaction, agent, &["DbtrAgt", "Dbtr"], &["DbtrAcct", "DbtrAgtAcct"])
    }

    pub fn read_creditor(
        transaction: &Element,
        agent: Option<&Element>,
    ) -> Result<Self, StatusReason> {
        let agent_names = ["IntrmyAgt1", "IntrmyAgt2", "IntrmyAgt3", "CdtrAgt", "Cdtr"];
        Self::read(transaction, agent, &agent_names, &["CdtrAcct", "CdtrAgtAcct"])
    }

    /// Reads a side that only `agent` names.
    pub fn read_agent(
        transaction: &Element,
        agent: Option<&Element>,
    ) -> Result<Self, StatusReason> {
        Self::read(transaction, agent, &[], &[])
    }

    fn read(
        transaction: &Element,
        first_agent: Option<&Element>,
        agent_names: &[&str],
        account_names: &[&str],
    ) -> Result<Self, StatusReason> {
        let mut party = Self { ledger_account: None, agents: Vec::new() };
        party.add_agent(first_agent)?;
        for name in agent_names {
            party.add_agent(transaction.find_element(name)?)?;
        }
        for name in account_names {
            let Some(account) = transaction.find_element(name)? else { continue };
            let id = account.find_text("Id/Othr/Id")?.filter(|id| id.matches(':').count() == 2);
            party.ledger_account = party.ledger_account.or(id.map(str::to_owned));
        }
        Ok(party)
    }

    pub fn add_agent(&mut self, agent: Option<&Element>) -> Result<(), StatusReason> {
        let Some(agent) = agent else { return Ok(()) };
        let Some(institution) = agent.find_element("FinInstnId")? else { return Ok(()) };
        let mut identifiers = Vec::new();
        for name in list_names("BICFI") {
            identifiers.extend(institution.find_text(name)?.map(str::to_owned));
        }
        if let Some(member) = institution.find_text("ClrSysMmbId/MmbId")? {
            let system = institution.find_text("ClrSysMmbId/ClrSysId/Cd")?;
            let system = system.or(institution.find_text("ClrSysMmbId/ClrSysId/Prtry")?);
            identifiers.push(format!("{}:{member}", system.unwrap_or_default()));
        }
        self.agents.push(identifiers);
        Ok(())
    }

    pub fn list_identifiers(&self) -> impl Iterator<Item = &str> {
        self.agents.iter().flatten().map(String::as_str)
    }

    /// Returns the members, nearest first, or `None` if one agent's identifiers name two.
    pub fn list_members(&self, directory: &Directory) -> Option<Vec<BankId>> {
        let mut members = Vec::new();
        for identifiers in &self.agents {
            let mut banks = identifiers
                .iter()
                .filter_map(|identifier| directory.find_bank(&identifier.parse().ok()?));
            let Some(first) = banks.next() else { continue };
            members.push(banks.all(|bank| bank == first).then_some(first)?);
        }
        Some(members)
    }
}

impl NamedAccount {
    /// Reads each id of the account element `element_name` of `parent`. A proxy counts only if it
    /// is the only id, or may be in the ledger's notation.
    pub fn read(parent: &Element, element_name: &'static str) -> Result<Vec<Self>, StatusReason> {
        let Some(account) = parent.find_element(element_name)? else { return Ok(Vec::new()) };
        let mut ids = Vec::new();
        if let Some(id) = account.find_text("Id/Othr/Id")? {
            // A statement has the region in `Issr` if the whole id is too long for `Id`.
            ids.push(match account.find_text("Id/Othr/Issr")? {
                Some(region) if id.matches(':').count() == 1 => format_compact!("{region}:{id}"),
                _ => id.into(),
            });
        }
        ids.extend(account.find_text("Id/IBAN")?.map(Into::into));
        ids.extend(account.list_children("Id").map(|id| id.get_text().into()));
        ids.retain(|id| !id.is_empty());
        let proxy = account.find_text("Prxy/Id")?.filter(|id| ids.is_empty() || id.contains(':'));
        ids.extend(proxy.map(Into::into));
        let currency = account.find_text("Ccy")?.map(abbreviate_value);
        let create_account = |id: CompactString| Self {
            element_name,
            id: abbreviate_value(&id),
            currency: currency.clone(),
        };
        Ok(ids.into_iter().map(create_account).collect())
    }

    /// Returns whether the id is meant as a ledger account. A mistyped one must fail, and not
    /// select the default account. Any other account is in a bank's own books.
    pub fn has_ledger_notation(&self, genesis: &Genesis) -> bool {
        self.id.split_once(':').is_some_and(|(region, rest)| {
            rest.contains(':') || genesis.find_region(&region.to_ascii_lowercase()).is_some()
        })
    }
}

/// Bounds a value that every transaction may copy. The result of a longer one is still invalid.
fn abbreviate_value(text: &str) -> CompactString {
    match text.len() > MAX_ACCOUNT_ID_BYTES {
        true => format_compact!("{}...", &text[..text.floor_char_boundary(MAX_ACCOUNT_ID_BYTES)]),
        false => text.into(),
    }
}
