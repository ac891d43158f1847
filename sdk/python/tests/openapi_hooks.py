"""Extends schemathesis, which loads this module through `SCHEMATHESIS_HOOKS`."""

from __future__ import annotations

import re
import zlib
from typing import Any

import schemathesis

ACCOUNT_PATTERN = re.compile(
    r"[a-z][a-z0-9]{0,15}(:|%3A)[1-9][0-9]{0,4}(:|%3A)(0|[1-9][0-9]{0,13})"
)
ACCOUNTS = ("sg:1:1", "sg:1:2", "sg:1:3", "sg:1:404", "sg:2:4", "fra:3:5")
EXAMPLE_TIME_ZONE = "Asia/Singapore"
MAX_REFERENCE_BYTES = 140
MAX_RETURN_ID_BYTES = 64

# The refusals that no JSON schema can predict, because they depend on the ledger or on two values.
LEDGER_RULES = re.compile(
    "|".join(  # noqa: FLY002
        (
            "the ledger has no such (bank|region)",
            "send this request to region",
            "^region: expected the name of another region",
            "ISO 4217 currency code",
            "has at most [0-9] decimals",
            "the largest amount is",
            "must be greater than zero",
            "must differ from debit_account",
            "at most 140 bytes",
            "expected 1970 or later",
            "bank is required unless",
            "^(first|heights|old_sizes): expected 1 to",
            "^cursor: ",
            "^(limit|follow): only format=",
            "^heartbeat: only follow=true",
            "^from: expected at most",
            "^account: the account (does not exist|is in|is closed)",
            "^bank: the account belongs to bank",
            "^bank: a search of transfers by (reference|the direction of holds) needs",
            "^body: FF01",
            "the body is no recovery step",
            r"floating point `\d+\.0`",
        )
    )
)


def _breaks_field_rule(case: schemathesis.Case[Any], refusal: str) -> bool:
    """Return whether the request really has the defect that `refusal` names."""
    query = case.query or {}
    if refusal.startswith("date: it excludes from and to"):
        return "date" in query and ("from" in query or "to" in query)
    if refusal.startswith("time_zone: expected an IANA time zone"):
        # The only real name that schemathesis sends is the description's example.
        return str(query.get("time_zone", EXAMPLE_TIME_ZONE)) != EXAMPLE_TIME_ZONE
    if refusal.startswith("return_id: expected 1 to 64 bytes") and isinstance(case.body, dict):
        # A schema's length counts characters.
        return len(str(case.body["return_id"]).encode()) > MAX_RETURN_ID_BYTES
    if refusal.startswith("reference: expected 1 to 140 bytes") and "reference" in query:
        return not 1 <= len(str(query["reference"]).encode()) <= MAX_REFERENCE_BYTES
    if refusal.startswith("id: expected a UUID"):
        # An inferred link can take the id of an account from the reply to a status change.
        return bool(ACCOUNT_PATTERN.fullmatch(str((case.path_parameters or {}).get("id"))))
    return False


def _replace_accounts(value: object) -> object:
    """Replace most well-formed account ids with existing ones, so that requests succeed too."""
    if isinstance(value, dict):
        return {name: _replace_accounts(item) for name, item in value.items()}
    if isinstance(value, list):
        return [_replace_accounts(item) for item in value]
    if isinstance(value, str) and ACCOUNT_PATTERN.fullmatch(value):
        index = zlib.crc32(value.encode()) % (len(ACCOUNTS) + 1)
        return (*ACCOUNTS, value)[index]
    return value


@schemathesis.hook
def map_body(_context: schemathesis.HookContext, body: object) -> object:
    return _replace_accounts(body)


@schemathesis.hook
def map_path_parameters(_context: schemathesis.HookContext, parameters: object) -> object:
    return _replace_accounts(parameters)


@schemathesis.check
def check_valid_request_is_accepted(
    _context: schemathesis.CheckContext,
    response: schemathesis.Response,
    case: schemathesis.Case[Any],
) -> None:
    """Stand in for `positive_data_acceptance`, which allows no exception."""
    if response.status_code == 400 and case.meta and case.meta.generation.mode.is_positive:
        problem = response.json()
        refusal = f"{problem.get('field')}: {problem['detail']}"
        assert LEDGER_RULES.search(refusal) or _breaks_field_rule(case, refusal), problem


@schemathesis.check
def check_no_server_error(
    _context: schemathesis.CheckContext, response: schemathesis.Response, _case: object
) -> None:
    """Stand in for `not_a_server_error`: a `min_checkpoint` in the future is a 503 by design."""
    if response.status_code >= 500:
        assert response.status_code == 503, response.text
        assert "remote accounts are readable at checkpoint" in response.text
