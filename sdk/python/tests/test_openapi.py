"""schemathesis compares a running cluster with its own OpenAPI description, in each role."""

import json
import os
import ssl
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any
from urllib.request import urlopen

import pytest
from local_cluster import LocalCluster, build_transfer, run_cluster
from pydantic import BaseModel

from zledger import Config, models, reports
from zledger.events import REASONS

CREDENTIALS = ("bank-1", "treasury", "operator", "auditor")
SEED = os.environ.get("ZLEDGER_SCHEMATHESIS_SEED", "1")
EXAMPLE_COUNT = os.environ.get("ZLEDGER_SCHEMATHESIS_EXAMPLES", "15")
TIMEOUT_SECONDS = 900
# The statuses with which the API refuses a request. A list with too many items gets 413.
CONFIGURATION = "checks.negative_data_rejection.expected-statuses = [400, 403, 404, 405, 413]"

# The schemas of the models that have another name.
SCHEMA_NAMES = {
    "BatchReply": "BatchReply_String",
    "ChannelFlows": "ChannelFlows_OutgoingFlow",
    "ChannelFlows[IncomingFlow]": "ChannelFlows_IncomingFlow",
    "ChannelFlows[OutgoingFlow]": "ChannelFlows_OutgoingFlow",
    "Outcome": "Outcome_String",
}
# What the SDK omits on purpose: constants, what the signed sets say, and a filter that it lacks.
OMITTED_PROPERTIES = {
    "Problem": {"title", "type"},
    "MemberSets": {"members", "region"},
    "StatementPage": {"direction"},
}

Run = Future[subprocess.CompletedProcess[str]]


def run_schemathesis(cluster: LocalCluster, credential: str) -> subprocess.CompletedProcess[str]:
    config = Config.load(cluster.directory, credential)
    hooks = Path(__file__).with_name("openapi_hooks.py")
    arguments = [
        f"{config.regions['sg'][0]}/openapi.json",
        f"--tls-verify={config.ca_certificate}",
        f"--request-cert={config.certificate}",
        f"--request-cert-key={config.key}",
        "--checks=all",
        "--exclude-checks=positive_data_acceptance,not_a_server_error",
        "--suppress-health-check=too_slow",
        "--generation-database=none",
        f"--seed={SEED}",
        f"--max-examples={EXAMPLE_COUNT}",
    ]
    if credential == "operator":
        # Its commands would pause the drain, revoke credentials or remove replicas.
        arguments.append("--exclude-path=/v1/admin/commands")
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "schemathesis.toml").write_text(CONFIGURATION)
        return subprocess.run(
            [Path(sys.executable).with_name("schemathesis"), "run", *arguments],
            cwd=directory,
            env=os.environ | {"SCHEMATHESIS_HOOKS": str(hooks)},
            capture_output=True,
            text=True,
            timeout=TIMEOUT_SECONDS,
            check=False,
        )


@pytest.fixture(scope="module")
def runs() -> Iterator[dict[str, Run]]:
    """Start all roles at once, on a cluster of their own with the accounts of the hooks."""
    with (
        tempfile.TemporaryDirectory() as directory,
        run_cluster(Path(directory), 1) as cluster,
        ThreadPoolExecutor(len(CREDENTIALS)) as pool,
    ):
        owners = [("sg", 1), ("sg", 1), ("sg", 1), ("sg", 2), ("fra", 3)]
        payer, *payees = [cluster.open_account(*owner, "1000000") for owner in owners]
        transfers = [build_transfer(payer, payee, "1") for payee in [*payees, "fra:3:404"]]
        cluster.create_client("bank-1").send_transfers(transfers)
        yield {name: pool.submit(run_schemathesis, cluster, name) for name in CREDENTIALS}


@pytest.mark.parametrize("credential", CREDENTIALS)
def test_api_matches_its_description(runs: dict[str, Run], credential: str) -> None:
    result = runs[credential].result()
    sys.stdout.write(result.stdout + result.stderr)
    assert result.returncode == 0


@pytest.fixture(scope="module")
def schemas(cluster: LocalCluster) -> dict[str, Any]:
    config = Config.load(cluster.directory, "bank-1")
    context = ssl.create_default_context(cafile=config.ca_certificate)
    context.load_cert_chain(config.certificate, config.key)
    address = config.regions["sg"][0].removeprefix("https://")
    with urlopen(f"https://{address}/openapi.json", context=context) as reply:
        return dict(json.load(reply)["components"]["schemas"])


def list_properties(schemas: dict[str, Any], schema: dict[str, Any]) -> set[str]:
    if "$ref" in schema:
        return list_properties(schemas, schemas[schema["$ref"].rpartition("/")[2]])
    parts = (list_properties(schemas, part) for part in schema.get("allOf", ()))
    return set(schema.get("properties", ())).union(*parts)


def test_models_have_the_properties_of_their_schemas(schemas: dict[str, Any]) -> None:
    _, failed_item = schemas["BatchReply_String"]["properties"]["results"]["items"]["oneOf"]
    schemas = schemas | {"FailedItem": failed_item}
    for name in ("IncomingFlow", "OutgoingFlow"):
        schemas[name] = schemas[f"ChannelFlows_{name}"]["properties"]["rows"]["items"]
    differences = {}
    for name, model in (vars(models) | vars(reports)).items():
        if isinstance(model, type) and issubclass(model, BaseModel) and model.model_fields:
            if model is reports.Flow:  # Only its subclasses have a schema.
                continue
            fields = {field.alias or key for key, field in model.model_fields.items()}
            schema = schemas[SCHEMA_NAMES.get(name, name)]
            differences[name] = fields ^ list_properties(schemas, schema)
    assert {name: names for name, names in differences.items() if names} == OMITTED_PROPERTIES


def test_receipts_can_have_each_reason_of_a_request_or_decision(schemas: dict[str, Any]) -> None:
    assert schemas["Reason"]["enum"] == [*REASONS, "unknown"]
    assert schemas["OutcomeStatus"]["enum"] == list(models.Status)
