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

## A second approval

One treasury credential records `Approve(subject)`, and another then sends the unchanged request. The
options were reasoned; only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Which comes first | The approval. Every outcome stays final | A pending issuance adds a status to every lookup, feed, proof and verifier |
| What a threshold limits | A region's unapproved sum per currency and UTC day | Per request: a key splits the amount. Per credential: a rotation resets it. A sliding window needs a list in the state; the fixed day allows twice the threshold around midnight |
| What an approval names | The content in clear, without id or reference, used once | A digest, the first design: the chain and `GET /v1/approvals` could not show what was approved, and each verifier would need its definition. The table is bounded by items instead |
| A missing approval | A recorded rejection | A refusal that keeps the id, the first design: the race with execution needs the rejection anyway, and an attempt with a stolen key would leave no record |
| "Another credential" | A different id, unrevoked at execution. A rotation revokes, and so ends the old key's approvals | Comparing holders: they are an operator's free text, and equal for all initial credentials |
| The first threshold | Needs an approval like any change, which shows that two keys work | Counting treasury records, of which one may be lost |
| The route | `POST /v1/approvals` | `/v1/admin/commands` takes no body of 8,192 items |

The usage is in `Administration`, which only commands and controls changed before. The executor published its view by
`changed_height`, so it now compares the pointer too. A rebuild's own issuances are exempt: a threshold of 0 would otherwise stop a readmission.

The state machine, the auditor and the simulator's checker each implement the rule. `tests/ledger/approvals.rs` compares the
first two at every step, and a simulator script runs the first against the third under random faults.

Left: one treasury key still changes BICs and settlement accounts, and so can redirect ISO 20022 payments; `ApprovalSubject`
could take such a variant. An approval cannot be withdrawn, except by revoking its credential. An operator together with the
authority's custodian can create a second treasury credential. The independent checker sends no approval.
