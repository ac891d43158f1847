//! The forms in which one payment can arrive, and the documents that are refused unread.

use zledger_iso20022::{MAX_DEPTH, MAX_ELEMENT_COUNT, MessageError, XmlError, parse_message};

use crate::support::{Ledger, NAMESPACE, edit_message, get_resend_status, parse_instruction};

fn assert_same_payment(variant: impl AsRef<[u8]>) {
    // Such a record omits `MsgId`, which a variant may renew.
    let ledger = Ledger::with_version(zledger_types::ProtocolVersion::V3);
    let expected = ledger.create_transfer(&parse_instruction(edit_message(&[])).unwrap());
    let actual = ledger.create_transfer(&parse_instruction(&variant).unwrap());
    assert_eq!(actual, expected, "{}", String::from_utf8_lossy(variant.as_ref()));
}

fn get_error(document: impl AsRef<[u8]>) -> MessageError {
    parse_message(document.as_ref()).unwrap_err()
}

#[test]
fn envelopes_prefixes_and_versions_do_not_change_the_payment() {
    let bare = edit_message(&[]);
    let declaration = format!(" xmlns=\"{NAMESPACE}\"");
    let unqualified = bare.replace(&declaration, "");
    let prefixed = unqualified.replace('<', "<p:").replace("<p:/", "</p:");
    let header = "<AppHdr xmlns='urn:iso:std:iso:20022:tech:xsd:head.001.001.03'><Fr/></AppHdr>";
    let without_document = prefixed.replace("<p:Document>", "").replace("</p:Document>", "");
    for variant in [
        format!("<Envelope>{header}{bare}</Envelope>"),
        format!("<s:A xmlns:s='urn:x'><s:B><s:Body>{header}{bare}</s:Body></s:B></s:A>"),
        format!("<Envelope{declaration}>{unqualified}</Envelope>"),
        format!("<Envelope xmlns:p='{NAMESPACE}'>{prefixed}</Envelope>"),
        format!(
            "<M xmlns='urn:x' xmlns:p='{NAMESPACE}'>{}</M>",
            without_document.replace("p:FITo", "FITo")
        ),
        format!("\r\n<?xml version='1.0'?><!-- c -->{}\r\n", bare.replace("><", ">\r\n\t<")),
        bare.replace("001.08", "001.13"),
        bare.replace(NAMESPACE, "http://example.com/de/pacs.008.001.08.ch.02"),
        bare.replace("12.50", "<![CDATA[ +012.]]>5<!-- c -->&#48;00 ").replace("SGSG", "SGSGXXX"),
        bare.replace("<ChrgBr>SHAR</ChrgBr>", "")
            .replace("</Cdtr>", "</Cdtr><ChrgBr>SHAR</ChrgBr>"),
        bare.replace("M-1", "M-2").replace("2026-03-01", "2026-03-02"),
        unqualified,
    ] {
        assert_same_payment(variant);
    }
    let original = Ledger::new().create_transfer(&parse_instruction(&bare).unwrap());
    assert_eq!(get_resend_status(&bare.replace("I-1", "I-2"), &original), "ACSC");
    let header = parse_message(bare.replace("001.08", "001.13").as_bytes()).unwrap().header;
    assert_eq!((&*header.id, &*header.name), ("M-1", "pacs.008.001.13"));
}

#[test]
fn encodings_do_not_change_the_payment() {
    let declare =
        |label| format!("<?xml version=\"1.0\" encoding=\"{label}\"?>{}", edit_message(&[]));
    assert_same_payment(format!("\u{feff}{}", declare("utf-8")));
    assert_same_payment(declare("utf-16"));
    let encode_latin_1 =
        |text: String| text.chars().map(|character| character as u8).collect::<Vec<_>>();
    assert_same_payment(encode_latin_1(declare("ISO-8859-1")));
    for text in [declare("UTF-16"), format!("\u{feff}{}", declare("UTF-16"))] {
        assert_same_payment(text.encode_utf16().flat_map(u16::to_le_bytes).collect::<Vec<_>>());
        assert_same_payment(text.encode_utf16().flat_map(u16::to_be_bytes).collect::<Vec<_>>());
    }
    assert_eq!(get_error(encode_latin_1(declare("UTF-8"))), XmlError::InvalidBytes("UTF-8").into());
    assert_eq!(get_error(declare("EBCDIC")), XmlError::UnknownEncoding("EBCDIC".into()).into());
}

#[test]
fn dtds_entities_and_excessive_documents_are_refused() {
    let message = edit_message(&[]);
    let dtd = format!("<!DOCTYPE Document [<!ENTITY a \"b\">]>{message}");
    assert_eq!(get_error(dtd), XmlError::Dtd.into());
    assert_eq!(get_error(message.replace("E-1", "&a;")), XmlError::Entity("a".into()).into());
    assert_eq!(get_error("<a>".repeat(MAX_DEPTH + 1)), XmlError::TooDeep.into());
    let wide = format!("<a>{}</a>", "<b/>".repeat(MAX_ELEMENT_COUNT));
    assert_eq!(get_error(wide), XmlError::TooManyElements.into());
}

#[test]
fn malformed_xml_is_refused() {
    let message = edit_message(&[]);
    let attributes: String = (0..1000).map(|index| format!(" a{index}=''")).collect();
    for document in [
        String::new(),
        "{}".to_owned(),
        message.replace("</Document>", ""),
        message.repeat(2),
        format!("{message}</a>"),
        message.replace("</PmtId>", "</Other>"),
        message.replace("E-1", "&#1;"),
        message.replace("Ccy=\"EUR\"", "Ccy=\"EUR\" Ccy=\"USD\""),
        message.replace("Ccy=\"EUR\"", "Ccy=\"&a;\""),
        message.replace("ChrgBr", "x:ChrgBr"),
        format!("<a{attributes}/>"),
    ] {
        let error = get_error(&document);
        assert!(
            matches!(error, MessageError::Xml(XmlError::Malformed { .. })),
            "{document}: {error}"
        );
    }
}

#[test]
fn a_document_must_hold_exactly_one_supported_message() {
    let message = edit_message(&[]);
    assert_eq!(get_error("<a/>"), MessageError::MessageCount(0));
    assert_eq!(get_error(format!("<a>{message}{message}</a>")), MessageError::MessageCount(2));
    let modification = format!(
        "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:camt.087.001.06'><ReqToModfyPmt>\
         <SplmtryData><Envlp>{message}</Envlp></SplmtryData></ReqToModfyPmt></Document>"
    );
    for document in [modification, message.replace("pacs.008", "pacs.003")] {
        assert!(matches!(get_error(document), MessageError::Unsupported { .. }));
    }
    assert!(matches!(get_error(message.replace("M-1", "")), MessageError::Header(_)));
}
