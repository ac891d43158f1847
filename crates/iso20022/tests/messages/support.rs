//! A ledger with two regions, and builders of messages.

use zledger_iso20022::{Body, Instruction, Payment, Router, StatusReason, parse_message};
use zledger_types::{BankId, Directory, DirectoryChange, Genesis, PublicKey, Region, Transfer};

pub const UETR: &str = "0f8fad5b-d9cb-469f-a165-70867728950e";
pub const NAMESPACE: &str = "urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08";

pub struct Ledger {
    pub genesis: Genesis,
    pub directory: Directory,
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
        let mut ledger = Self { directory: Directory::new(&genesis), genesis };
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
        self.directory.apply(&self.genesis, &change).unwrap();
    }

    /// Returns the transfer that bank 1 would submit.
    pub fn create_transfer(&self, instruction: &Instruction) -> Transfer {
        let router = Router::new(&self.genesis, &self.directory, BankId(1)).unwrap();
        router.route_payment(instruction).create_transfer(instruction, true)
    }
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
