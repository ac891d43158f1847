"""How to reach a ledger."""

import json
import os
import ssl
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from os import PathLike
from pathlib import Path
from typing import Self


@dataclass(frozen=True)
class Config:
    """The URL of each replica by region, one credential, and the files that identify the ledger."""

    regions: Mapping[str, Sequence[str]]
    ca_certificate: Path
    certificate: Path
    key: Path
    trust_root: Path
    state_directory: Path | None = None
    """Where `min_checkpoint` is kept. Defaults to `$ZLEDGER_STATE_DIRECTORY`, or else to
    `client-state` next to the cluster file or, without one, next to `ca_certificate`."""
    credential_name: str | None = None
    """Names that state. Defaults to the name of `certificate` without its suffix."""

    @classmethod
    def load(cls, cluster_file: str | PathLike[str], credential: str) -> Self:
        """Read `cluster.json`, or that file in a directory, for a `credential` such as `bank-1`.

        An unlisted one is `credentials/NAME.pem` and `.key` in the trust root's directory.
        """
        path = Path(cluster_file)
        path = path / "cluster.json" if path.is_dir() else path
        document = json.loads(path.read_bytes())
        trust_root = path.parent / document["trust_root"]
        if files := document["credentials"].get(credential):
            certificate, key = path.parent / files["certificate"], path.parent / files["key"]
        else:
            directory = trust_root.parent / "credentials"
            certificate, key = directory / f"{credential}.pem", directory / f"{credential}.key"
            if not key.exists():
                raise ValueError(f"{path} has no credential {credential!r}")
        return cls(
            regions={
                name: [replica["url"] for replica in region["replicas"]]
                for name, region in document["regions"].items()
            },
            ca_certificate=path.parent / document["ca_certificate"],
            certificate=certificate,
            key=key,
            trust_root=trust_root,
            state_directory=_locate_state_directory(path),
            credential_name=credential,
        )

    def get_state_directory(self) -> Path:
        """Return `state_directory` or its default."""
        return Path(self.state_directory or _locate_state_directory(Path(self.ca_certificate)))

    def get_credential_name(self) -> str:
        """Return `credential_name` or its default."""
        return self.credential_name or Path(self.certificate).stem

    def create_ssl_context(self) -> ssl.SSLContext:
        """Return a context that trusts only the ledger's authority, and presents the credential."""
        context = ssl.create_default_context(cafile=self.ca_certificate)
        context.load_cert_chain(self.certificate, self.key)
        return context


def _locate_state_directory(sibling: Path) -> Path:
    return Path(os.environ.get("ZLEDGER_STATE_DIRECTORY") or sibling.with_name("client-state"))
