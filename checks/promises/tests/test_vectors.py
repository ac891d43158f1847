"""The checker's decoder and verifier against the published test vectors."""

import base64
import json
import unittest
from contextlib import nullcontext
from pathlib import Path

from promise_checker.evidence import TrustRoot, list_steps, verify_proof
from promise_checker.formats import _Reader, decode_proof, decode_receipt
from promise_checker.merkle import EvidenceError
from promise_checker.record import Json

VECTOR_DIRECTORY = Path(__file__).parents[3] / "test-vectors"
REGIONS = ("sg", "fra")
# No receipt or proof has these events.
EVENTS_WITHOUT_EVIDENCE = {"Control", "Skip", "Cancel"}
# The checker gets no receipt for these commands.
UNREAD_COMMANDS = {
    *("IssueCredential", "RevokeCredential", "ChangeDirectory", "ChangeMembers", "ResetTime"),
    *("TransferLeadership", "ActivateProtocolVersion", "RecordInitialCredentials", "SetLimits"),
    *("ResumeLocalWrites", "SetDetour", "ApproveReadmission", "ClearShortfalls", "DecideHolds"),
    *("SetRecoveryQuorum", "DeclareLoss", "Approve", "SetApprovalThreshold"),
}


class SampleReader(_Reader):
    """Reads the samples of `variants.json`, whose values the workload does not send."""

    def __init__(self, hex_text: str) -> None:
        data = bytes.fromhex(hex_text)
        super().__init__(base64.b64encode(data).decode(), data[0], REGIONS)

    def reject_unsent_value(self, message: str) -> None:
        pass


def load_vectors(name: str, key: str, value: str) -> list[Json]:
    vectors = [it for it in json.loads((VECTOR_DIRECTORY / name).read_bytes()) if it[key] == value]
    if not vectors:
        raise LookupError(f"{name} has no vector with the {key} {value}")
    return vectors


class VectorTest(unittest.TestCase):
    def test_every_variant_of_an_event_is_decoded_with_its_version(self) -> None:
        for vector in load_vectors("variants.json", "type", "Event"):
            variants = {step.partition("=")[0] for step in vector["name"].split("/")}
            if not variants & (EVENTS_WITHOUT_EVIDENCE | UNREAD_COMMANDS):
                with self.subTest(vector["name"]):
                    reader = SampleReader(vector["bytes"])
                    reader.finish_value(reader.read_event())

    def test_heads_of_version_4_have_their_hashes(self) -> None:
        for name in ("cancellations.json", "concealment.json", "readmissions.json"):
            for vector in load_vectors(name, "file", "values.json"):
                if vector["valid"] and vector["type"] == "Head":
                    with self.subTest(vector["name"]):
                        reader = SampleReader(vector["bytes"] + "00")  # It has no signatures.
                        head = reader.finish_value(reader.read_head())
                        self.assertEqual(head.hash.hex(), vector["hash"])

    def test_receipts_with_shared_leaves(self) -> None:
        trust_root = TrustRoot(json.loads((VECTOR_DIRECTORY / "trust-root.json").read_bytes()))
        for vector in load_vectors("batches.json", "file", "receipts.json"):
            verdict = nullcontext() if vector["valid"] else self.assertRaises(EvidenceError)
            with self.subTest(vector["name"]), verdict:
                trust_root.verify_receipt(decode_receipt(vector["receipt"], REGIONS))

    def test_proofs_with_shared_leaves(self) -> None:
        self.check_proofs("batches.json")

    def test_proofs_with_a_refund_by_a_verdict(self) -> None:
        self.check_proofs("readmissions.json")

    def check_proofs(self, file_name: str) -> None:
        for vector in load_vectors(file_name, "file", "transfer-proofs.json"):
            verdict = nullcontext() if vector["valid"] else self.assertRaises(EvidenceError)
            with self.subTest(vector["name"]), verdict:
                proof = decode_proof(vector["document"]["proof"], REGIONS)
                verify_proof(proof, bytes.fromhex(vector["root"]), [])
                self.assertEqual(list_steps(proof), vector["document"]["steps"])
