//! Generates a transfer's details from its id, so that a reply can be checked without storing them.
//!
//! They are a pacs.008 of about 1.4 kB, as the gateway keeps it. Every id, name, address, account
//! and remittance text is drawn anew, so only the markup and the vocabulary repeat.

use std::fmt::{self, Display, Formatter, Write};

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use zledger_client::api;

const COUNTRIES: [&str; 8] = ["SG", "DE", "US", "FR", "GB", "MY", "NL", "ID"];
const NAME_SUFFIXES: [&str; 6] = ["", "", "", " GmbH", " Pte Ltd", " Inc"];
const STREET_SUFFIXES: [&str; 4] = [" Road", " Street", " Avenue", "strasse"];
const PURPOSES: [&str; 6] = ["Invoice", "Order", "Salary", "Rent", "Contract", "Refund"];

/// A capitalized word of 2 to 4 syllables, from a seed.
struct Word(u32);

impl Display for Word {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let (mut letters, length) = ([0; 8], 2 * (2 + (self.0 >> 28) as usize % 3));
        for (index, syllable) in letters.chunks_mut(2).enumerate() {
            let bits = (self.0 >> (7 * index)) as usize;
            syllable.copy_from_slice(&[b"bcdfghklmnprstvw"[bits % 16], b"aeiouaei"[bits / 16 % 8]]);
        }
        letters[0].make_ascii_uppercase();
        formatter.write_str(str::from_utf8(&letters[..length]).expect("the letters are ASCII"))
    }
}

struct DocumentWriter {
    text: String,
    random: SmallRng,
}

/// Returns the details of `request`.
pub fn generate_details(request: &api::TransferRequest) -> String {
    let (high, low) = request.id.as_u64_pair();
    let random = SmallRng::seed_from_u64(high ^ low);
    let mut writer = DocumentWriter { text: String::with_capacity(1600), random };
    writer.write_document(request).expect("a write to a string cannot fail");
    writer.text
}

impl DocumentWriter {
    fn choose_text(&mut self, texts: &[&'static str]) -> &'static str {
        texts.choose(&mut self.random).expect("`texts` is not empty")
    }

    fn draw_word(&mut self) -> Word {
        Word(self.random.random())
    }

    fn draw_number(&mut self, digit_count: u32) -> u64 {
        self.random.random_range(10_u64.pow(digit_count - 1)..10_u64.pow(digit_count))
    }

    fn write_document(&mut self, request: &api::TransferRequest) -> fmt::Result {
        let api::TransferRequest { id, amount, currency, .. } = request;
        let [message_id, instruction_id, end_to_end_id] =
            [10, 8, 12].map(|it| self.draw_number(it));
        let [hour, minute, second] = [24, 60, 60].map(|end| self.random.random_range(0..end));
        write!(
            self.text,
            "<Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08\">\
             <FIToFICstmrCdtTrf><GrpHdr><MsgId>MSG-{message_id}</MsgId>\
             <CreDtTm>2026-05-09T{hour:02}:{minute:02}:{second:02}Z</CreDtTm><NbOfTxs>1</NbOfTxs>\
             <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr><CdtTrfTxInf><PmtId>\
             <InstrId>I-{instruction_id}</InstrId><EndToEndId>E2E-{end_to_end_id}</EndToEndId>\
             <UETR>{id}</UETR></PmtId><IntrBkSttlmAmt Ccy=\"{currency}\">{amount}</IntrBkSttlmAmt>\
             <IntrBkSttlmDt>2026-05-09</IntrBkSttlmDt><ChrgBr>SHAR</ChrgBr>"
        )?;
        self.write_party("Dbtr")?;
        self.write_agent("Dbtr")?;
        self.write_agent("Cdtr")?;
        self.write_party("Cdtr")?;
        let (purpose, number) = (self.choose_text(&PURPOSES), self.draw_number(8));
        write!(self.text, "<RmtInf><Ustrd>{purpose} {number}")?;
        for _ in 0..self.random.random_range(0..6) {
            let word = self.draw_word();
            write!(self.text, " {word}")?;
        }
        self.text.write_str("</Ustrd></RmtInf></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>")
    }

    fn write_party(&mut self, role: &str) -> fmt::Result {
        let [first_name, last_name, street, town] = [(); 4].map(|()| self.draw_word());
        let [building, postcode, check_digits, account] =
            [3, 5, 2, 18].map(|it| self.draw_number(it));
        let [name_suffix, street_suffix, country] =
            [&NAME_SUFFIXES[..], &STREET_SUFFIXES, &COUNTRIES].map(|it| self.choose_text(it));
        write!(
            self.text,
            "<{role}><Nm>{first_name} {last_name}{name_suffix}</Nm><PstlAdr>\
             <StrtNm>{street}{street_suffix}</StrtNm><BldgNb>{building}</BldgNb>\
             <PstCd>{postcode}</PstCd><TwnNm>{town}</TwnNm><Ctry>{country}</Ctry></PstlAdr></{role}>\
             <{role}Acct><Id><IBAN>{country}{check_digits}{account}</IBAN></Id></{role}Acct>"
        )
    }

    fn write_agent(&mut self, role: &str) -> fmt::Result {
        let (letter, country) = (self.random.random_range('A'..='N'), self.choose_text(&COUNTRIES));
        write!(
            self.text,
            "<{role}Agt><FinInstnId><BICFI>BNK{letter}{country}22XXX</BICFI></FinInstnId></{role}Agt>"
        )
    }
}
