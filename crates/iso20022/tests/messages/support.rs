//! A ledger with two regions, and builders of messages.

use jiff::Timestamp;
use zledger_iso20022::{
    Body, Instruction, Payment, PaymentStatus, QueryContext, Router, RoutingContext, StatusReason,
    parse_message,
};
use zledger_state::rules::change_directory;
use zledger_types::service::Status;
use zledger_types::{
    BankId, Directory, DirectoryChange, Genesis, ProtocolVersion, PublicKey, Reason, Reference,
    Region, Transfer,
};

pub const UETR: &str = "0f8fad5b-d9cb-469f-a165-70867728950e";
pub const NAMESPACE: &str = "urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08";

pub struct Ledger {
    pub genesis: Genesis,
    pub directory: Directory,
    pub version: ProtocolVersion,
    pub time: Timestamp,
}

impl Ledger {
    /// Banks 1 and 2 are based in `sg`, and bank 3 in `fra`. Each has a BIC and a default for EUR.
    pub fn new() -> Self {
        let create_region = |name: &str, banks: &[u16]| Region {
            name: name.to_owned(),
            banks: banks.iter().copied().map(BankId).collect(),
            replica_keys: vec![create_key()],
        };
        let regions = vec![create_region("sg", &[1, 2]), create_region("fra", &[3])];
        let genesis = Genesis::new(regions).unwrap();
        let (version, time) = (ProtocolVersion::LATEST, "2026-03-02T12:00:00Z".parse().unwrap());
        let mut ledger = Self { directory: Directory::new(&genesis), genesis, version, time };
        for (bic, account) in
            [("AAAASGSG", "sg:1:10"), ("BBBBSGSG", "sg:2:20"), ("CCCCDEFF", "fra:3:30")]
        {
            let account = ledger.genesis.parse_account_id(account).unwrap();
            ledger.apply(DirectoryChange::AddIdentifier(account.bank(), bic.parse().unwrap()));
            ledger.apply(DirectoryChange::SetSettlementAccount(account, "EUR".parse().unwrap()));
        }
        ledger
    }

    pub fn apply(&mut self, change: DirectoryChange) {
        change_directory(&mut self.directory, &self.genesis, &change).unwrap();
    }

    pub fn get_query_context(&self) -> QueryContext<'_> {
        QueryContext { genesis: &self.genesis, directory: &self.directory, bank: BankId(1) }
    }

    /// Returns a ledger that was created with `version`, and still has it.
    pub fn with_version(version: ProtocolVersion) -> Self {
        let ledger = Self::new();
        let genesis = Genesis::with_protocol_version(ledger.genesis.regions().to_vec(), version);
        Self { genesis: genesis.unwrap(), version, ..ledger }
    }

    /// Returns a ledger that was created with version 1, and has the latest.
    pub fn create_upgraded() -> Self {
        Self { version: ProtocolVersion::LATEST, ..Self::with_version(ProtocolVersion::V1) }
    }

    /// Returns the transfer that bank 1 would submit, in the form that the release of `self.version`
    /// wrote.
    pub fn create_transfer(&self, instruction: &Instruction) -> Transfer {
        let Self { ref genesis, ref directory, version, time } = *self;
        let time_ms = time.as_millisecond() as u64;
        let router = Router::new(RoutingContext { genesis, directory, time_ms }, BankId(1));
        let transfer =
            router.unwrap().route_payment(instruction).create_transfer(instruction, true);
        if version >= ProtocolVersion::V4 {
            return transfer;
        }
        let mut payment = transfer.get_payment().unwrap().into_owned();
        let (has_uetr, has_own_id) = (payment.uetr.is_some(), payment.has_own_id());
        payment.origin.take_if(|origin| {
            let has_date = !has_uetr && origin.settlement_day.is_some();
            version < ProtocolVersion::V3 || !(origin.is_flagged || !has_own_id || has_date)
        });
        let reference = match version {
            ProtocolVersion::V1 => Reference::Text(payment.to_summary().unwrap().into()),
            _ => Reference::Payment(payment.into()),
        };
        Transfer { reference: Some(reference.into()), ..transfer }
    }

    /// Returns the accounts and any deadline of the payment in `message`, or the code of its
    /// recorded rejection.
    pub fn route_message(&self, message: &str) -> String {
        let instruction = parse_instruction(message).unwrap();
        let transfer = self.create_transfer(&instruction);
        assert_eq!(transfer.debit_account.bank(), BankId(1));
        if transfer.credit_account.bank() == BankId::TREASURY {
            let recorded = (&transfer, Status::Rejected(Reason::AccountNotFound));
            return instruction
                .get_status(Some(recorded))
                .get_reason()
                .unwrap()
                .code
                .as_str()
                .into();
        }
        let accounts = [transfer.debit_account, transfer.credit_account];
        let accounts = accounts.map(|account| self.genesis.format_account_id(account)).join(" ");
        let deadline = transfer
            .deadline_ms
            .map(|deadline_ms| Timestamp::from_millisecond(deadline_ms as i64).unwrap());
        deadline.map_or(accounts.clone(), |deadline| format!("{accounts} {deadline}"))
    }
}

pub fn format_status(status: &PaymentStatus) -> String {
    let reason = status.get_reason().map(|reason| format!(" {}", reason.code.as_str()));
    format!("{}{}", status.get_code(), reason.unwrap_or_default())
}

/// Returns the status of the payment in `message`, whose id has the settled transfer `original`.
pub fn get_resend_status(message: &str, original: &Transfer) -> String {
    format_status(
        &parse_instruction(message).unwrap().get_status(Some((original, Status::Settled))),
    )
}

pub fn format_account(name: &str, id: &str) -> String {
    format!("<{name}><Id><Othr><Id>{id}</Id></Othr></Id></{name}>")
}

fn create_key() -> PublicKey {
    PublicKey::from(&ed25519_dalek::SigningKey::from_bytes(&[7; 32]))
}

pub fn format_agent(name: &str, bic: &str) -> String {
    format!("<{name}><FinInstnId><BICFI>{bic}</BICFI></FinInstnId></{name}>")
}

/// Returns a payment of 12.50 EUR from bank 1 to bank 3.
pub fn format_transaction() -> String {
    format!(
        "<CdtTrfTxInf><PmtId><InstrId>I-1</InstrId><EndToEndId>E-1</EndToEndId><UETR>{UETR}</UETR>\
         </PmtId><IntrBkSttlmAmt Ccy=\"EUR\">12.50</IntrBkSttlmAmt><ChrgBr>SHAR</ChrgBr>\
         <Dbtr><Nm>Jos\u{e9} &amp; Co</Nm></Dbtr>{}{}<Cdtr><Nm>Erika Muster</Nm></Cdtr></CdtTrfTxInf>",
        format_agent("DbtrAgt", "AAAASGSG"),
        format_agent("CdtrAgt", "CCCCDEFFXXX"),
    )
}

pub fn format_message(transactions: &[String]) -> String {
    format!(
        "<Document xmlns=\"{NAMESPACE}\"><FIToFICstmrCdtTrf><GrpHdr><MsgId>M-1</MsgId>\
         <CreDtTm>2026-03-01T10:00:00</CreDtTm><NbOfTxs>{}</NbOfTxs>\
         <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>{}</FIToFICstmrCdtTrf></Document>",
        transactions.len(),
        transactions.concat(),
    )
}

/// Returns the message of [`format_transaction`], with each text replaced by its partner.
pub fn edit_message(replacements: &[(&str, &str)]) -> String {
    replacements.iter().fold(format_message(&[format_transaction()]), |message, (old, new)| {
        assert!(message.contains(old), "{old:?} is not in {message}");
        message.replace(old, new)
    })
}

pub fn parse_payments(message: impl AsRef<[u8]>) -> Result<Vec<Payment>, StatusReason> {
    match parse_message(message.as_ref()).unwrap().body? {
        Body::Payments(payments) => Ok(payments),
        other => panic!("expected payments: {other:?}"),
    }
}

pub fn parse_instruction(message: impl AsRef<[u8]>) -> Result<Instruction, StatusReason> {
    parse_payments(message)?.remove(0).instruction
}
