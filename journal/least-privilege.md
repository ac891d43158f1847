# Least privilege

A reconciliation job held its bank's payment key, Prometheus held the auditor's key, which exports
every payment, and one treasury key could issue any amount.

## Read-only roles

`Principal` has two more variants: `Reader(bank)` (`bank-N-reader`) and `Monitor`. A command that
records either needs version 4, so a replica of an earlier release never has to decode one.

| Option (reasoned; only the last was built) | Judgment |
|---|---|
| A read-only flag on a bank's record | The certificate would still say `bank-N`, and an operator who omits the flag grants a payment key |
| Teach each handler the new roles | About 15 checks have the form "unless it is a bank, it sees everything". One missed check shows a reader every bank's data |
| Confine both in the guard | Chosen. `check_route` allows a reader `GET` and the two lookups, and the monitor five routes. Read handlers get the reader's bank as their principal, so their checks are unchanged. Write handlers get the true identity, which `check_role` refuses too |

A reader has its own share of connections, but shares its bank's read pools and CPU budget: otherwise a
second credential would double a bank's share. A reader's large lookups can therefore delay its
bank's batches. A pacs.028 is refused, because it shares its route with payments.

The monitor gets amounts and usage counters, as the auditor did, but not the evidence of an alarm that
lists transfers.

A wrong guess: that two more fields would do for the Go verifier. It also checks that a value has its
lowest version, and `RecordInitialCredentials` encodes a role as its name, which no variant sample covers.

Checked by hand on two regions of one replica: a reader's `audit watch`, `reconcile` and Python SDK reads,
`audit replay` of a history with both roles, and a scrape with `deploy/prometheus.yml`.

A client finds an unlisted credential in `credentials/` by its name. Generating both roles in `dev up` was rejected: the
trust root would list them, and a ledger that starts below version 4 cannot have them.

Left: nothing ran during an upgrade; a refusal by a read handler names a reader as `bank-N`;
the independent checker uses neither role. Whoever writes a trust root by hand can list a new role in
it, which no version check covers.

## A second approval (design only, not built)

- **Setting.** `Administration.approval_thresholds`: currency to amount, recorded in each region by
  `SetApprovalThreshold` (version 4). Without an entry nothing changes, so existing programs work. The
  deployment guide sets one for each currency.
- **A threshold for one request is not enough:** one key would split the amount. Compare the sum of a
  credential's unapproved issuances and redemptions in a window of ledger time, and a bulk issuance by its total.
- **Approve first, then send.** `ApproveSupply { digest, expires_at_ms }` is a treasury's command.
  The digest covers the kind, id, currency and every account and amount. The state keeps a bounded
  table from digest to approver. The request itself is unchanged, and consumes an approval by another
  credential. The alternative, a pending issuance, adds a non-final status to every lookup, feed,
  proof and verifier.
- **A missing approval must not use up the id:** refuse it without recording an outcome.
- **"Another credential"** is an unrevoked treasury credential at the time of execution that is neither
  a rotation of the sender's nor has its holder. The record needs its predecessor for that. An
  operator together with the authority's custodian can still create a second one; say so in the docs.
- **Raising or removing a threshold** needs an approval of its own digest; lowering does too, because
  it can stop the treasury. Refuse the first threshold while the region has fewer than two treasury credentials.
- **Regions** decide alone, so this works in an outage, and the exposure is the sum of their thresholds.
- The auditor needs its own copy of the rule, the Go verifier the new variants, and the independent
  checker a model of the window. A restore must not revive a consumed approval whose issuance was lost
  without reporting it.
