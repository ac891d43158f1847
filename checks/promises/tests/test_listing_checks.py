"""Plants violations of the check of listings, searches and the audit trail."""

from test_checks import RecordTest

from promise_checker.record import Exchange, Json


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


class OpenHoldsTest(RecordTest):
    def add_listing(self, template: Exchange, start: float | None, items: list[Json]) -> None:
        listing = self.copy_exchange(template, start)
        listing.method, listing.path = "GET", "/v1/transfers?holds=all"
        listing.credential, listing.body, listing.reply = "auditor", None, {"items": items}

    def test_ended_hold_is_listed(self) -> None:
        page = self.find_exchange(lambda e: e.is_final and e.path.startswith("/v1/transfers?limit"))
        holds = [
            item
            for item in page.reply["items"]
            if item["status"] == "settled" and not item["credit_account"].startswith(page.region)
        ]
        self.add_listing(page, None, holds[:1])
        self.assert_violation("listings", "no open hold")

    def test_open_hold_is_omitted(self) -> None:
        reads: dict[object, Exchange] = {}
        for exchange, key, result in self.history.transfer_reads:
            if result and result["status"] == "held" and exchange.region == key.region:
                first = reads.setdefault(key, exchange)
                if first.end < exchange.start:
                    self.add_listing(first, (first.end + exchange.start) / 2, [])
                    break
        self.assert_violation("listings", "open holds")


class DetailsTest(RecordTest):
    def test_listing_has_details_that_were_not_sent(self) -> None:
        page = self.find_exchange(lambda e: e.path.startswith("/v1/transfers?limit"))
        page.reply["items"][0]["details"] = "other"
        self.assert_violation("listings", "transfers")

    def test_receipt_lacks_the_details_that_were_sent(self) -> None:
        self.find_exchange(lambda e: (e.path, e.status) == ("/v1/transfers", 200)).body |= {
            "details": "payer"
        }
        self.assert_violation("receipts", "binding")
