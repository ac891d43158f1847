"""Plants violations of the check of listings, searches and the audit trail."""

from test_checks import RecordTest

from promise_checker.record import Json


class ListingTest(RecordTest):
    def find_items(self, text: str, credential: str = "") -> list[Json]:
        exchange = self.find_exchange(
            lambda e: text in e.path and e.credential.startswith(credential) and e.reply["items"]
        )
        items: list[Json] = exchange.reply["items"]
        return items

    def test_last_transfer_is_missing(self) -> None:
        self.find_items("/v1/transfers?limit").pop()
        self.assert_violation("listings", "transfers")

    def test_search_repeats_a_transfer(self) -> None:
        items = self.find_items("&reference=")
        items.append(items[-1])
        self.assert_violation("listings", "search")

    def test_bank_gets_another_banks_account(self) -> None:
        self.find_items("/v1/accounts?", "bank-1").append(
            self.find_items("/v1/accounts?", "bank-2")[0]
        )
        self.assert_violation("listings", "accounts")

    def test_status_change_names_another_role(self) -> None:
        self.find_items("kind=account_status")[0]["role"] = "auditor"
        self.assert_violation("listings", "account_status")

    def test_commands_are_missing(self) -> None:
        self.find_items("kind=administration").clear()
        self.assert_violation("listings", "administration")

    def test_bank_reads_the_issuances(self) -> None:
        copy = self.copy_exchange(self.find_exchange(lambda e: "kind=supply" in e.path))
        copy.credential, copy.expected_status = "bank-1", 403
        self.assert_violation("listings", "other role")
