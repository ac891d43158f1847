//! What a status query, a cancellation or a return quotes of a payment, and its comparison with a
//! record.

use zledger_types::{
    AccountId, Amount, BankId, Currency, Directory, Genesis, PaymentDetails, PaymentType, Transfer,
    TransferId, is_placeholder,
};

use crate::amount::read_amount;
use crate::identification::is_substitute_id;
use crate::party::{NamedAccount, Party};
use crate::schedule::{get_latest_day, parse_day};
use crate::xml::Element;
use crate::{PaymentIds, ReasonCode, StatusReason};

/// The bank that sends a status query, and the state of the region that answers it.
#[derive(Clone, Copy)]
pub struct QueryContext<'a> {
    /// The trust root.
    pub genesis: &'a Genesis,
    /// The region's copy of the bank directory.
    pub directory: &'a Directory,
    /// The bank that asks.
    pub bank: BankId,
}

/// The message whose `TxInf` names a payment.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum QueryType {
    Status,
    Cancellation,
    Return,
}

/// The elements of a `TxInf` that a record can contradict.
#[derive(Debug, Default)]
pub(crate) struct QueryFields {
    pub ids: PaymentIds,
    /// From `OrgnlMsgNmId`.
    pub payment_type: Option<PaymentType>,
    /// `ClrSysRef`.
    pub transfer_id: Option<TransferId>,
    /// An item is `None` for an amount that no record can have.
    amounts: Vec<Option<(Amount, Currency)>>,
    settlement_day: Option<u32>,
    debtor: PartyFields,
    creditor: PartyFields,
}

#[derive(Debug, Default)]
struct PartyFields {
    accounts: Vec<NamedAccount>,
    agents: Party,
    /// The nearest agent, if only the message's header has it. It can agree, but never contradict.
    inherited_agent: Party,
}

impl QueryFields {
    /// Reads the `TxInf` `transaction`, whose message has the `GrpHdr` or `Assgnmt` `header`.
    pub fn read(
        header: &Element,
        transaction: &Element,
        query_type: QueryType,
    ) -> Result<Self, StatusReason> {
        let id_name = if query_type == QueryType::Status { "ClrSysRef" } else { "OrgnlClrSysRef" };
        let id = transaction.find_text(id_name)?.and_then(|id| id.parse::<uuid::Uuid>().ok());
        let (ids, transfer_id) = (PaymentIds::read(transaction, "Orgnl")?, id.map(Into::into));
        let mut query_fields = Self { ids, transfer_id, ..Self::default() };
        for path in ["OrgnlIntrBkSttlmAmt", "OrgnlTxRef/IntrBkSttlmAmt"] {
            let amount = transaction.find_element(path)?.map(|element| read_amount(element).ok());
            query_fields.amounts.extend(amount);
        }
        for path in ["OrgnlIntrBkSttlmDt", "OrgnlTxRef/IntrBkSttlmDt"] {
            let day = transaction.find_text(path)?.and_then(parse_day);
            query_fields.settlement_day = query_fields.settlement_day.or(day);
        }
        let Some(reference) = transaction.find_element("OrgnlTxRef")? else {
            return Ok(query_fields);
        };
        // The header of a query names the bank that asks, and so agrees with each payment that it has
        // sent. Banks choose a `TxId` independently, so that id alone does not show a relayed payment.
        let inherits_agents = query_type == QueryType::Return
            || query_fields.ids.uetr.is_some()
            || query_fields.transfer_id.is_some();
        let read_side = |account_name, agent_names: [&str; 2], nearest_agent_name| {
            let mut agents = Party::default();
            for name in agent_names {
                agents.add_agent(reference.find_element(name)?)?;
            }
            if agents.list_identifiers().next().is_some() {
                agents.add_agent(transaction.find_element(nearest_agent_name)?)?;
            }
            let mut inherited_agent = Party::default();
            if inherits_agents && transaction.find_element(nearest_agent_name)?.is_none() {
                inherited_agent.add_agent(header.find_element(
                    match (query_type, nearest_agent_name) {
                        (QueryType::Cancellation, "InstgAgt") => "Assgnr/Agt",
                        (QueryType::Cancellation, _) => "Assgne/Agt",
                        (_, name) => name,
                    },
                )?)?;
            }
            NamedAccount::read(reference, account_name).map(|accounts| PartyFields {
                accounts,
                agents,
                inherited_agent,
            })
        };
        let [debtor_agent_name, creditor_agent_name] = match query_type {
            QueryType::Return => ["InstdAgt", "InstgAgt"],
            _ => ["InstgAgt", "InstdAgt"],
        };
        Ok(Self {
            debtor: read_side("DbtrAcct", ["DbtrAgt", "Dbtr/Agt"], debtor_agent_name)?,
            creditor: read_side("CdtrAcct", ["CdtrAgt", "Cdtr/Agt"], creditor_agent_name)?,
            ..query_fields
        })
    }

    /// Returns the name of an element that contradicts `transfer`. The query is then about another
    /// payment with that id, such as another leg, or one that was rejected as a duplicate.
    pub fn find_mismatch(
        &self,
        transfer: &Transfer,
        context: QueryContext<'_>,
    ) -> Option<&'static str> {
        let (payment, link) = (transfer.get_payment_or_return(), transfer.get_return());
        // The id of a transfer that was sent as JSON stands for a UETR.
        let json_id = link.map_or(transfer.id, |link| link.original_id);
        let uetr = payment.as_ref().map_or(Some(json_id.0), |payment| payment.uetr);
        let has_other_uetr = self.ids.uetr.is_some_and(|it| Some(it.into_bytes()) != uetr)
            && !link.is_some_and(|link| self.ids.has_uetr_of(link.original_id));
        let amount = Some((transfer.amount, transfer.currency));
        let mismatch = find_failed_check([
            ("ClrSysRef", self.transfer_id.is_some_and(|id| id != transfer.id)),
            ("OrgnlUETR", has_other_uetr),
            ("IntrBkSttlmAmt", self.amounts.iter().any(|&quoted| quoted != amount)),
        ]);
        let mismatch = mismatch.or_else(|| match &payment {
            // Only its transfer id selects a return, which keeps few of its original's ids.
            _ if link.is_some() => {
                let has_other_type =
                    self.payment_type.is_some_and(|name| name != PaymentType::Return);
                has_other_type.then_some("OrgnlMsgNmId")
            }
            _ if self.payment_type == Some(PaymentType::Return) => Some("OrgnlMsgNmId"),
            Some(payment) => self.find_payment_mismatch(transfer, payment),
            None => self.find_json_mismatch(transfer),
        });
        let (payer, payee) = (transfer.debit_account.bank(), transfer.credit_account.bank());
        mismatch.or_else(|| match payment.as_ref().and_then(|it| it.rejection_code.as_deref()) {
            None => find_failed_check([
                ("DbtrAcct", self.debtor.has_other_account(transfer.debit_account, context)),
                ("CdtrAcct", self.creditor.has_other_account(transfer.credit_account, context)),
                ("DbtrAgt", self.debtor.has_other_agent(payer, Some(payee), context)),
                ("CdtrAgt", self.creditor.has_other_agent(payee, Some(payer), context)),
            ]),
            Some(code) if code == ReasonCode::TransactionForbidden.as_str() => None,
            // A payment that was rejected for its message is recorded with only its sender.
            Some(_) => find_failed_check([
                ("DbtrAcct", self.debtor.has_other_owner(transfer.debit_account.bank(), context)),
                ("DbtrAgt", self.debtor.has_other_agent(payer, None, context)),
            ]),
        })
    }

    /// Returns whether the query quotes a bank or an account that `transfer` does not have.
    pub fn has_unverified_party(&self, transfer: &Transfer) -> bool {
        let is_quoted = |side: &PartyFields| {
            !side.accounts.is_empty() || side.agents.list_identifiers().next().is_some()
        };
        (is_quoted(&self.debtor) || is_quoted(&self.creditor))
            && transfer.get_payment().is_some_and(|payment| payment.rejection_code.is_some())
    }

    /// Returns whether only an agent of the message's header makes the quoted banks agree with `transfer`.
    pub fn needs_header_agent(&self, transfer: &Transfer, context: QueryContext<'_>) -> bool {
        self.debtor.has_other_agent(transfer.debit_account.bank(), None, context)
            || self.creditor.has_other_agent(transfer.credit_account.bank(), None, context)
    }

    /// Returns whether the quoted date had begun in no time zone at the Unix time `time_ms`, and
    /// only that date can tell `transfer`, which lacks it, from another payment with its ids.
    pub fn has_date_after(&self, transfer: &Transfer, time_ms: u64) -> bool {
        self.settlement_day.is_some_and(|day| i64::from(day) > get_latest_day(time_ms))
            && self.transfer_id.is_none()
            && transfer.get_payment().is_some_and(|it| it.may_lack_date())
    }

    fn has_substitute_id(&self, transfer: &Transfer) -> bool {
        self.ids.transaction_id.as_deref().is_some_and(|id| is_substitute_id(id, transfer))
    }

    /// A transfer that was sent as JSON has no further ids. Its `reference` stands for `EndToEndId`.
    fn find_json_mismatch(&self, transfer: &Transfer) -> Option<&'static str> {
        let is_other_id = |quoted: &Option<String>, recorded: Option<&str>| {
            quoted.as_deref().is_some_and(|id| !is_placeholder(id) && Some(id) != recorded)
        };
        find_failed_check([
            (
                "OrgnlEndToEndId",
                is_other_id(&self.ids.end_to_end_id, transfer.get_reference_text()),
            ),
            (
                "OrgnlTxId",
                is_other_id(&self.ids.transaction_id, None) && !self.has_substitute_id(transfer),
            ),
            ("OrgnlInstrId", is_other_id(&self.ids.instruction_id, None)),
        ])
    }

    fn find_payment_mismatch(
        &self,
        transfer: &Transfer,
        payment: &PaymentDetails,
    ) -> Option<&'static str> {
        let PaymentIds { instruction_id, end_to_end_id, transaction_id, uetr } = &self.ids;
        // Beside a UETR, a placeholder only says that the sender of the query lacks the id.
        let is_other_id = |quoted: &Option<String>, recorded: Option<&str>| match quoted {
            Some(id) if is_placeholder(id) => uetr.is_none() && recorded.is_some(),
            quoted => quoted.is_some() && quoted.as_deref() != recorded,
        };
        let (has_other_transaction_id, has_other_instruction_id) = match &payment.summary {
            None => (
                is_other_id(transaction_id, payment.get_transaction_id()),
                is_other_id(instruction_id, payment.get_instruction_id()),
            ),
            Some(_) => {
                let derived_id = self.ids.derive_transfer_id(payment.payment_type);
                (payment.uetr.is_none() && derived_id.is_some_and(|id| id != transfer.id), false)
            }
        };
        let has_other_end_to_end_id = match &payment.summary {
            Some(summary) if payment.end_to_end_id.is_empty() => {
                let id = end_to_end_id.as_deref().filter(|id| !is_placeholder(id));
                id.is_some_and(|id| !id.starts_with(&summary.end_to_end_prefix))
            }
            _ => is_other_id(end_to_end_id, payment.get_end_to_end_id()),
        };
        // A resend with a UETR may have another date.
        let day =
            payment.origin.and_then(|it| it.settlement_day).filter(|_| payment.uetr.is_none());
        find_failed_check([
            ("OrgnlMsgNmId", self.payment_type.is_some_and(|it| it != payment.payment_type)),
            ("OrgnlEndToEndId", has_other_end_to_end_id),
            ("OrgnlTxId", has_other_transaction_id && !self.has_substitute_id(transfer)),
            ("OrgnlInstrId", has_other_instruction_id),
            (
                "IntrBkSttlmDt",
                self.settlement_day.zip(day).is_some_and(|(quoted, day)| quoted != day),
            ),
        ])
    }
}

impl PartyFields {
    fn has_other_account(&self, account: AccountId, context: QueryContext<'_>) -> bool {
        let mut names = self.accounts.iter().filter(|it| it.has_ledger_notation(context.genesis));
        names.any(|name| name.id != context.genesis.format_account_id(account))
    }

    fn has_other_owner(&self, bank: BankId, context: QueryContext<'_>) -> bool {
        self.accounts.iter().any(|name| {
            let account = context.directory.parse_account_id(context.genesis, &name.id);
            account.is_ok_and(|account| account.bank() != bank)
        })
    }

    /// The ledger keeps nothing of an agent that is no member.
    ///
    /// The header names the bank that asks, which need not have relayed the payment. So it counts only
    /// for a record that has `opposite_bank` on its other side, and unless this side quotes that one.
    fn has_other_agent(
        &self,
        bank: BankId,
        opposite_bank: Option<BankId>,
        context: QueryContext<'_>,
    ) -> bool {
        let Some(members) = self.agents.list_members(context.directory) else { return true };
        let inherited = self.inherited_agent.list_members(context.directory).unwrap_or_default();
        let is_relayed =
            inherited.contains(&bank) && opposite_bank.is_some_and(|it| !members.contains(&it));
        !members.is_empty() && !members.contains(&bank) && !is_relayed
    }
}

fn find_failed_check<const COUNT: usize>(
    checks: [(&'static str, bool); COUNT],
) -> Option<&'static str> {
    checks.into_iter().find_map(|(name, has_failed)| has_failed.then_some(name))
}
