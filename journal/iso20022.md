# ISO 20022 gateway and bank directory

## Problem

A message names banks, and a transfer needs accounts. The mapping is state that operators change,
but a payment must have one outcome forever: a bank's gateway can resend hours of messages after a
restart. The chain must hold no customer names, and a payment to another region must be accepted
while that region is cut off.

## Where the directory lives

| Option | Result |
|---|---|
| The configuration file | Replicas can disagree, and the auditor cannot see a change. Not built |
| The global log | No change during an outage, and a write would depend on the global layer. Not built |
| Each bank's entry in its home region only | Routing would need the creditor's region. Not built |
| A full copy in each region, changed by administration commands | Chosen. Regions can differ until a command is repeated, which `admin bank list` shows |

Ids are unique per region. If a default account could move to another region, a resend would follow
it and settle again. So defaults are in the home region, which is fixed, and a message's region
follows from its content alone. A message for another region is a 400 and not `RJCT`, because the
right region may have settled it.

Validating a JSON transfer needs the set of members. Reading the directory for each request would
add a lock to the hot path, and a follower's copy could refuse a bank that was just added. Members
are never removed, so a replica caches the added ones, and reads the directory linearizably only
before it refuses a bank. A founding bank is checked against the trust root, as before.

## Who changes the directory

At first the operator did, who must not be able to move money. Mapping one branch BIC to another bank
was enough to take its payments, and removing a BIC passes them to the head office or the next agent.

| Sender | Verdict |
|---|---|
| The bank concerned | It could claim another bank's BIC |
| The operator proposes, and the bank accepts | An operator and any one bank could still do that, and each region would need pending state |
| The treasury | Chosen. It gains no power, since it redeems from and issues to any account, and no format changes |

## Recognizing a resend

The ledger compares a resend with the recorded transfer. After a change of the directory the same
message yields another transfer, so the ledger reports a conflict. The gateway then reads the
original and compares a digest of the message's content, which is kept in `reference`. The digest
also makes a changed beneficiary a conflict, although both messages yield the same accounts.

The digest first omitted the settlement date, which a gateway may renew in a resend. But a bank that
uses one `TxId` again on another day then got `ACSC` for a payment that moved nothing. The date now
counts unless the payment has a UETR, the only id that is unique forever.

A new field in `Transfer` would have been tidier, but every transfer of a drain would carry it, and
four decoders would change.

## Rejections that depend on the directory

Answering `RC04` without a record looks harmless. But the bank then pays by another route, the
operator adds the BIC, and a resend settles. Two replicas with different heights could also answer
`RJCT` and `ACSC` to the same message. Such a rejection is therefore recorded, as a transfer to an
account of bank 0, which the state machine always rejects. That gives it a receipt, a feed entry and
a proof without a new request type. The missing debit account is recorded in the same way, because
`account_not_found` does not say which account, and a later look at the accounts could change the
code from `AC02` to `AC03`.

## A status query for an unknown payment

`RJCT AG09` is safe only if the id is then barred. Barring one id in one region is not enough: the
query may quote `TxId` for a payment that is recorded under its UETR, or go to another region. The
answer is `PDNG AG09`.

## Parsing

`quick-xml` is a pull parser, so the limits on depth, elements and tag size apply before anything is
allocated for the excess. The tree is then searched by local name. Types generated from the schemas
would need one set for each version, and would refuse two of the eleven third-party samples whose
meaning is clear: one has elements out of order, and one has no `Document`.

The first camt.053 writer split paths and text with `str::split`, and took 3.2 µs for an entry in one
run on a busy machine. Splitting bytes, and copying plain ASCII without escaping, gave 0.8 to 1.9 µs
in two runs. The two changes were not measured separately.
