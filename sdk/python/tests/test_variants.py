"""The SDK decodes each variant that the ledger's types define, unless it is listed here."""

import json
from pathlib import Path

import pytest

from zledger._encoding import Reader, Tag
from zledger.events import EventDecoder

VECTOR_PATH = Path(__file__).parents[3] / "test-vectors" / "variants.json"
EVENTS = {
    vector["name"]: bytes.fromhex(vector["bytes"])
    for vector in json.loads(VECTOR_PATH.read_bytes())
    if vector["type"] == "Event"
}
# No reply has a receipt for these events, or with concealed details.
EVENTS_WITHOUT_RECEIPTS = {"Control", "Refund", "Release", "Skip", "Cancel", "WithDigest"}
# The client has no method that sends these commands.
UNSENT_COMMANDS = {
    *("SetLinkSettings", "LimitDrain", "ResumeDrain", "IssueCredential", "RevokeCredential"),
    *("ChangeMembers", "TransferLeadership", "ActivateProtocolVersion", "ResetTime", "SetLimits"),
    *("RecordInitialCredentials", "ResumeLocalWrites", "SetDetour", "ApproveReadmission"),
    *("ClearShortfalls", "DecideHolds", "AddBank", "AddIdentifier", "RemoveIdentifier"),
    *("RemoveSettlementAccount", "SetDebitScope", "SetRecoveryQuorum", "DeclareLoss"),
}
# Such a sample has the first variant of its nested enum, which is an unsent command.
UNSENT_DEFAULTS = ("/Administer=6", "/ChangeDirectory=5", "/Directory=3")


def is_receivable(path: str) -> bool:
    variants = {step.partition("=")[0] for step in path.split("/")}
    is_listed = variants & (EVENTS_WITHOUT_RECEIPTS | UNSENT_COMMANDS)
    return not (is_listed or path.endswith(UNSENT_DEFAULTS))


@pytest.mark.parametrize("path", [path for path in EVENTS if is_receivable(path)])
def test_event_is_decoded_with_its_version(path: str) -> None:
    reader = Reader(EVENTS[path])
    version = reader.read_prefix(Tag.EVENT)
    EventDecoder(reader, ["sg", "fra"]).read_event()
    reader.check_end(version)
