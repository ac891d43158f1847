"""Clients that the generators make with their default settings are complete, and work."""

import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import httpx
import pytest

GENERATED = Path("generated")
DESCRIPTION = GENERATED / "openapi.json"
# openapi-python-client warns of `application/xml`, and generates the route from its other type.
EXPECTED_WARNINGS = [
    "WARNING parsing POST /v1/iso20022",
    "Unsupported content type application/xml",
]


@dataclass(frozen=True)
class Cluster:
    """A running cluster, and the normalized names in its description."""

    directory: Path
    url: str
    model_names: set[str]
    operation_names: set[str]


def normalize_name(name: str) -> str:
    return name.replace("_", "").lower()


def list_modules(directory: Path, pattern: str) -> set[str]:
    return {normalize_name(path.stem) for path in directory.glob(pattern)}


def run_program(*arguments: str | Path) -> str:
    result = subprocess.run(arguments, capture_output=True, text=True, timeout=600, check=False)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout + result.stderr


def describe_cluster(directory: Path) -> Cluster:
    regions = json.loads((directory / "cluster.json").read_text())["regions"]
    url, credential = regions["sg"]["replicas"][0]["url"], directory / "credentials/bank-1"
    context = ssl.create_default_context(cafile=directory / "ca.pem")
    context.load_cert_chain(f"{credential}.pem", f"{credential}.key")
    response = httpx.get(f"{url}/openapi.json", verify=context, trust_env=False, timeout=60)
    shutil.rmtree(GENERATED, ignore_errors=True)
    GENERATED.mkdir()
    DESCRIPTION.write_bytes(response.raise_for_status().content)
    description = response.json()
    operations = [it for path in description["paths"].values() for it in path.values()]
    schemas = description["components"]["schemas"].items()
    # A plain string, a map, a union and an empty object need no model.
    models = [name for name, it in schemas if it.keys() & {"properties", "enum", "allOf"}]
    return Cluster(
        directory,
        url,
        set(map(normalize_name, models)),
        {normalize_name(operation["operationId"]) for operation in operations},
    )


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    command = [os.environ["ZLEDGER_BINARY"], "dev", "up", "--regions=sg,fra", "--replicas=1"]
    with (
        tempfile.TemporaryDirectory() as directory,
        subprocess.Popen([*command, "--dir", directory], stdout=subprocess.PIPE) as process,
    ):
        try:
            assert any(line.startswith(b"Serving") for line in process.stdout or ())
            yield describe_cluster(Path(directory))
        finally:
            process.send_signal(signal.SIGINT)
            process.communicate()


def test_typescript_client(cluster: Cluster) -> None:
    output = GENERATED / "typescript"
    generator = ("openapi-generator-cli", "generate", "--generator-name=typescript-fetch")
    run_program(*generator, "--input-spec", DESCRIPTION, "--output", output)
    assert not cluster.model_names - list_modules(output, "models/*.ts")
    sources = "".join(path.read_text() for path in output.glob("apis/*.ts"))
    methods = set(map(normalize_name, re.findall(r"async (\w+)\(", sources)))
    assert not cluster.operation_names - methods
    run_program("tsc")
    run_program("node", GENERATED / "javascript/call_cluster.js", cluster.directory, cluster.url)


def test_python_client(cluster: Cluster) -> None:
    output = GENERATED / "python"
    generator = ("openapi-python-client", "generate", "--meta=none")
    log = run_program(*generator, "--path", DESCRIPTION, "--output-path", output)
    warnings = re.findall(r"^(?:WARNING|ERROR|Unable|Unsupported)(?: \S+){,3}", log, re.MULTILINE)
    assert warnings == EXPECTED_WARNINGS, log
    assert not cluster.model_names - list_modules(output, "models/*.py")
    assert not cluster.operation_names - list_modules(output, "api/*/*.py")
    run_program("mypy", "--strict", "--explicit-package-bases", output, "call_cluster.py")
    run_program("python", "call_cluster.py", cluster.directory, cluster.url)
