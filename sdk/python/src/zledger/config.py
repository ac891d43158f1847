"""How to reach a ledger."""

import json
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

    @classmethod
    def load(cls, cluster_file: str | PathLike[str], credential: str) -> Self:
        """Read `cluster.json`, or that file in a directory, for a `credential` such as `bank-1`."""
        path = Path(cluster_file)
        path = path / "cluster.json" if path.is_dir() else path
        document = json.loads(path.read_bytes())
        if credential not in document["credentials"]:
            raise ValueError(f"{path} has no credential {credential!r}")
        return cls(
            regions={
                name: [replica["url"] for replica in region["replicas"]]
                for name, region in document["regions"].items()
            },
            ca_certificate=path.parent / document["ca_certificate"],
            certificate=path.parent / document["credentials"][credential]["certificate"],
            key=path.parent / document["credentials"][credential]["key"],
            trust_root=path.parent / document["trust_root"],
        )

    def create_ssl_context(self) -> ssl.SSLContext:
        """Return a context that trusts only the ledger's authority, and presents the credential."""
        context = ssl.create_default_context(cafile=self.ca_certificate)
        context.load_cert_chain(self.certificate, self.key)
        return context
