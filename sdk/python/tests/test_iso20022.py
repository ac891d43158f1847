"""A pacs.002 is accepted only with the receipts of its own payments."""

import json
import re
import ssl
from pathlib import Path
from urllib.request import urlopen
from uuid import uuid4

import pytest
from local_cluster import LocalCluster, run_zledger

from zledger import Client, Config, InvalidReceiptError, TrustRoot
from zledger.iso20022 import check_proven_statuses, parse_status_report
from zledger.receipts import ProvenEvents

EXAMPLE = (Path(__file__).parents[3] / "examples" / "pacs.008.xml").read_text()


def build_message(cluster: LocalCluster) -> bytes:
    payer, payee = cluster.open_account("sg", 1, "200"), cluster.open_account("sg", 2)
    text = EXAMPLE.replace("sg:1:1001", payer).replace("fra:17:3003", payee)
    return re.sub("<UETR>[^<]*", f"<UETR>{uuid4()}", text).encode()


def build_distinct_message(cluster: LocalCluster) -> bytes:
    """Return a payment that shares no id with the other tests' payments, as a flagged one must."""
    unique_id = rb"\g<1>" + uuid4().hex.encode()
    return re.sub(b"(<(?:MsgId|InstrId|EndToEndId)>)[^<]*", unique_id, build_message(cluster))


def test_receipts_of_a_report_are_kept(cluster: LocalCluster, tmp_path: Path) -> None:
    path, message = tmp_path / "receipts.jsonl", build_message(cluster)
    with Client(Config.load(cluster.directory, "bank-1"), receipt_file=path) as bank:
        # The ledger accepts white space before the declaration, and Python's parser does not.
        for variant in (message, b"\n" + message):
            [payment] = bank.submit_iso20022("sg", variant).transactions
        assert payment.transfer_id is not None
        ids = bank.get_transfer("sg", payment.transfer_id).iso20022
    assert ids is not None
    assert (ids.end_to_end_id, str(ids.uetr)) == ("INVOICE-4711", payment.uetr)
    trust_root = cluster.directory / "trust-root.json"
    output = run_zledger("audit", "verify-receipt", path, "--trust-root", trust_root)
    assert "verified results: 2" in output


def test_changed_report_or_message_is_not_proven(cluster: LocalCluster) -> None:
    bank, message = cluster.create_client("bank-1"), build_message(cluster)
    report = bank.submit_iso20022("sg", message)
    events = ProvenEvents(report.receipts, TrustRoot.load(cluster.directory / "trust-root.json"))
    rejected = report.xml.replace(b"ACSC", b"RJCT")
    without_evidence = re.sub(b"<SplmtryData>.*?</SplmtryData>", b"", report.xml)
    for xml, sent in [
        (rejected, message),
        (rejected.replace(b">settled<", b">rejected<"), message),
        (without_evidence, message),
        (report.xml, message.replace(b"125.50", b"12.55")),
        (report.xml, message.replace(b"INVOICE-4711", b"INVOICE-4712")),
    ]:
        with pytest.raises(InvalidReceiptError):
            check_proven_statuses(parse_status_report(xml), sent, events)


def test_copy_and_flagged_payment_are_verified(cluster: LocalCluster) -> None:
    bank, message = cluster.create_client("bank-1"), build_distinct_message(cluster)
    for flag, expected in [
        (b"<CpyDplct>COPY</CpyDplct>", ("RJCT", "AG03")),
        (b"<PssblDplct>true</PssblDplct>", ("ACSC", None)),
    ]:
        flagged = message.replace(b"</GrpHdr>", flag + b"</GrpHdr>")
        [payment] = bank.submit_iso20022("sg", flagged).transactions
        assert (payment.status, payment.reason) == expected


def test_rejected_payment_has_accounts_that_openapi_allows(cluster: LocalCluster) -> None:
    bank, config = cluster.create_client("bank-1"), Config.load(cluster.directory, "bank-1")
    date = b"<IntrBkSttlmDt>2999-01-01</IntrBkSttlmDt></GrpHdr>"
    report = bank.submit_iso20022("sg", build_message(cluster).replace(b"</GrpHdr>", date))
    [payment] = report.transactions
    assert payment.reason == "DT04"
    assert payment.transfer_id is not None
    context = ssl.create_default_context(cafile=config.ca_certificate)
    context.load_cert_chain(config.certificate, config.key)
    address = config.regions["sg"][0].removeprefix("https://")
    with urlopen(f"https://{address}/openapi.json", context=context) as reply:
        pattern = json.load(reply)["components"]["schemas"]["AccountId"]["pattern"]
    assert re.search(pattern, bank.get_transfer("sg", payment.transfer_id).credit_account)


@pytest.mark.parametrize(
    ("label", "codec", "character"),
    [
        ("Shift_JIS", "cp932", "\u3231"),
        ("GB2312", "gbk", "\u9555"),
        ("ISO-8859-1", "cp1252", "\u2013"),
        ("UTF-16", "utf-16-be", "\u2013"),
        ("UTF-16", "utf-8", "\u2013"),
    ],
)
def test_message_is_decoded_as_the_ledger_decodes_it(
    cluster: LocalCluster, label: str, codec: str, character: str
) -> None:
    text = build_message(cluster).decode().replace("UTF-8", label).replace("INVOICE-", character)
    report = cluster.create_client("bank-1").submit_iso20022("sg", text.encode(codec))
    [payment] = report.transactions
    assert (payment.status, payment.end_to_end_id) == ("ACSC", f"{character}4711")


@pytest.mark.parametrize(
    ("label", "codec", "sequences"),
    [
        (
            "Big5",
            "big5hkscs",
            "a145 a14e a1c2 a1e3 a1f2 a1f3 a241 a242 a244 a246 a247 a1fe a4a1e340",
        ),
        ("EUC-JP", "euc_jp", "a1c1 a1c2 a1dd a1f1 a1f2 a2cc 8fa2b7 7e b0a1c1a1"),
        ("ISO-2022-JP", "iso2022_jp", "1b2442 2141 2142 215d 2171 2172 224c 1b284a 5c7e 1b2842"),
        ("GBK", "gb18030", "a3a0 a6d9 a6da a6db a6dc a6dd a6de a6df a6ec a6ed a6f3 a8bc 8135f437"),
        ("GB18030", "gb18030", "fe59 fe61 fe66 fe67 fe6d fe7e fe90 fea0"),
        ("KOI8-U", "koi8_u", "ae be c1"),
    ],
)
def test_characters_that_python_maps_differently_are_verified(
    cluster: LocalCluster, label: str, codec: str, sequences: str
) -> None:
    message = build_message(cluster).decode().replace("UTF-8", label).encode(codec)
    message = message.replace(b"INVOICE-", b"A" + bytes.fromhex(sequences))
    assert cluster.create_client("bank-1").submit_iso20022("sg", message).group_status == "ACSC"


@pytest.mark.parametrize(
    ("old", "new"),
    [
        ("<Document ", '<Document xsi:schemaLocation="a b" '),
        ("<GrpHdr>", "<!-- ----- <GrpHdr> ---><GrpHdr>"),
        ("<GrpHdr>", "<!--> <Note> --><GrpHdr>"),
        ("<GrpHdr>", '<?xml version="1.0" encoding="Big5"?><GrpHdr>'),
        ("<GrpHdr>", "<1st a='<\x01/>'b=\"'\"/><Note/><Note>]]></Note ><GrpHdr>"),
        ("INVOICE-", "A&amp;lt;&#x80ff;&#00066;<!-- - -- --><![CDATA[&lt;<]]>]]>"),
        (' Ccy="EUR"', " Note=' Ccy=\"USD\"'Ccy = ' &#69;UR'"),
        ("<FIToFICstmrCdtTrf>", "<AppHdr><Rltd><GrpHdr/></Rltd></AppHdr><FIToFICstmrCdtTrf>"),
    ],
)
def test_message_that_expat_reads_differently_is_verified(
    cluster: LocalCluster, old: str, new: str
) -> None:
    bank, message = cluster.create_client("bank-1"), build_message(cluster)
    assert old.encode() in message
    message = message.replace(old.encode(), new.encode())
    report = bank.submit_iso20022("sg", message)
    assert report.group_status == "ACSC"
    events = ProvenEvents(report.receipts, TrustRoot.load(cluster.directory / "trust-root.json"))
    with pytest.raises(InvalidReceiptError):
        check_proven_statuses(report, message.replace(b"4711", b"4712"), events)


def test_message_that_only_the_ledger_can_decode_is_not_sent(cluster: LocalCluster) -> None:
    message = build_message(cluster).replace(b"UTF-8", b"x-mac-roman")
    with pytest.raises(ValueError, match="nothing was sent"):
        cluster.create_client("bank-1").submit_iso20022("sg", message)


def test_payment_with_the_last_expiry_time_matches_its_receipt(cluster: LocalCluster) -> None:
    expiry = b"<XpryDtTm>9999-12-31T23:59:59Z</XpryDtTm><NbOfTxs>"
    message = build_message(cluster).replace(b".001.08", b".001.13").replace(b"<NbOfTxs>", expiry)
    bank = cluster.create_client("bank-1")
    [payment] = bank.submit_iso20022("sg", message).transactions
    assert payment.transfer_id is not None
    assert bank.get_transfer("sg", payment.transfer_id).deadline is not None


def test_payment_that_may_be_a_resend_is_reported_as_unpaid(cluster: LocalCluster) -> None:
    original = build_distinct_message(cluster)
    resend = re.sub(b"<UETR>[^<]*", f"<UETR>{uuid4()}".encode(), original)
    resend = resend.replace(b"</GrpHdr>", b"<PssblDplct>true</PssblDplct></GrpHdr>")
    resend = resend.replace(b"<MsgId>", b"<MsgId>R")
    with Client(Config.load(cluster.directory, "bank-1")) as bank:
        assert bank.submit_iso20022("sg", resend).group_status == "ACSC"
        [item] = bank.submit_iso20022("sg", original).transactions
    assert (item.status, item.reason, item.outcome) == ("PDNG", "DUPL", None)
    assert item.detail.startswith("nothing was paid")


def test_mix_of_pending_and_rejected_payments_has_no_group_status(cluster: LocalCluster) -> None:
    bank, message = cluster.create_client("bank-1"), build_distinct_message(cluster)
    assert bank.submit_iso20022("sg", message).group_status == "ACSC"
    [payment] = re.findall(b"<CdtTrfTxInf>.*</CdtTrfTxInf>", message, re.DOTALL)
    copy = re.sub(b"<UETR>[^<]*", f"<UETR>{uuid4()}".encode(), payment)
    message = message.replace(payment, copy + re.sub(b"<UETR>[^<]*</UETR>", b"", payment))
    message = message.replace(b"<NbOfTxs>1", b"<PssblDplct>true</PssblDplct><NbOfTxs>2")
    report = bank.submit_iso20022("sg", b"<AppHdr/>" + message)
    assert [item.reason for item in report.transactions] == ["DUPL", "FF01"]
    assert report.group_status is None
