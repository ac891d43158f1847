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

The check that a default account is usable was in the CLI only. Execution cannot make it, since the account
may be in another region, so the API does before it submits: linearizably at home, and from the mirror
elsewhere. A mirror lags a new account by seconds, so the CLI still asks the home region and then skips the
regions' checks. Release 0.1 refuses that field, and gets the command again without it.

## Recognizing a resend

The ledger compares a resend with the recorded transfer. After a change of the directory the same
message yields another transfer, so the ledger reports a conflict. The gateway then reads the
original and compares a digest of the message's content, which is kept in `reference`. The digest
also makes a changed beneficiary a conflict, although both messages yield the same accounts.

The digest first omitted the settlement date, which a gateway may renew in a resend. But a bank that
uses one `TxId` again on another day then got `ACSC` for a payment that moved nothing. The date now
counts unless the payment has a UETR, the only id that is unique forever.

## Where the ids are stored

Release 0.1 put them into `reference`, because a new field would cost every transfer of a drain a
byte and change four decoders. That was wrong twice. 35 characters can have 140 bytes, so a long id
was cut to 63, and any JSON sender could write a text that a statement read as ids.

| Option | Result |
|---|---|
| A new field | Changes the bytes of every old transfer. Not built |
| A three-variant enum in place of the `Option` | 24 bytes instead of 16 in `Transfer`. Not built |
| `Option<Box<Reference>>`, encoded as one enum whose variants 0 and 1 are the old bytes | Chosen. `Transfer` has 72 bytes. A text costs a second allocation, which was not measured |

An old text does not say who wrote it. It counts as a payment only if it is byte for byte what the
gateway could have written for that transfer id; the sender could then have sent that message too.
A new JSON text of that form becomes `Literal`. Deciding by the height of the activation would fail
for a hold that leaves a region at version 1 and is credited at version 2.

A transfer now has up to 560 bytes, and had about 200. From the constants: a range of parcels is at
most 128 KiB and one parcel of 140 KiB, against a limit of 1 MiB; a round of the batcher is at most
about 24,000 transfers or 13.4 MB, against a frame of 16 MiB. The pacer's quota later rose to 65,536 holds, and a test
built a block of over 29 MB, which no follower would have read. A round now takes no further delivery after 4 MiB.

## Placeholders and duplicates

`NOTPROVIDED` in `TxId` gave all of a bank's such payments one transfer id. They now use the id of a
payment without `TxId`, which creates three ways to pay twice:

| Case | Measure |
|---|---|
| 0.1 settled the payment under the placeholder's id | That id is looked up first, and used if the digest matches. The message's other such payments are `AM05` |
| They would shift the count of the message's payments without `TxId` | They are counted last |
| During an upgrade, a retry reaches a 0.1 replica | At version 1 they are rejected. Only one per bank had ever settled |

Two errors remain, because 0.1 stored no `MsgId` and no `AM05`. A new message that equals that one old
payment in every element, and in its date, is taken for its resend. And a message that 0.1 rejected
only for its placeholder settles if it is sent again at version 2.

For a flagged duplicate without an id, an index of content digests could find the original under
another `MsgId`. But it cannot tell the original from an equal, earlier payment, and 0.1's history
has no such index. The payment is rejected.

## Identity by exact keys

Release 0.3 compared a payment with its candidates by resemblance, and searched up to 67 million derived
ids for payments without UETR and `TxId`. Each patch had added a case, and three wrong results remained in
plain use: such a payment was paid again under a new `MsgId`, two that differed in `InstrId` were both `ACSC`
for one transfer, and one UETR was paid in each of two regions. The section above describes that code.

A payment now needs one of the two ids, and `identity.rs` has one table. The ISO code lost 1,428 lines. With
the debit scopes and the leader's check for release 0.3, all source lost about 1,260.

| Question | Options |
|---|---|
| A flagged payment with an unknown id | Withholding all of them needs no key, but a gateway that flags every retry would never get a lost original paid. Not built. It is withheld only if it shares a key |
| Accounts in the key of `EndToEndId` | Not built. They depend on the directory, a rejection for the message has none, and 0.3 refuses a resend to another bank. Each would pay a copy that 0.3 refused. The key has only the amount |
| A placeholder in `EndToEndId` | Letting it match any id would need no further key. But one flagged payment would then block every later one of its amount, with no remedy. The content digest replaces it |
| Old records without digests | A setting for each bank was planned. One key, the amount, does the same for only the payments at risk |
| Recurring payments after a flagged one | An exact key alone would block them forever. A later settlement date exempts them, as in 0.3 |
| The status of a conflict | `RJCT` invites a bank to pay again under new ids, and needs a record to stay true. Only an equal `TxId` without two UETRs, which is one payment by contract, gets it. The others are `PDNG` `DUPL` |
| Keeping the keys of 0.3 | It needs no rebuild and no code for mixed releases, but keeps 16 kinds of key, and has none for `MsgId` with `EndToEndId`. Not built. The manifest has a key version instead |
| Old debits in another region | Asking for every payment of an upgraded ledger would stop all of them in an outage, and a cached answer is lost by a restart. At first the activating command recorded `home_checked` for only the banks with such debits. See below for why it is now the default |

A leader checks a precondition against the keys of its own release. So until version 4, a new replica also
sends the keys of 0.3, and a new leader replaces the keys of a 0.3 replica with the amount and `TxId`. The first
list of those keys lacked the one for a flagged resend that adds `EndToEndId`; keys dumped from the code of 0.3
showed that, and are now a test.

12,000 random pairs of payments (ids, flags, dates, names, payee and funds) went to real processes:

| First and second message | Both releases record the second as new | Neither | Only 0.3 | Only 0.4 |
|---|---|---|---|---|
| 0.3, then 0.4 after an upgrade | 4,350 | 5,312 | 984 | 0 |
| Both on 0.4 | 3,534 | 5,177 | 768 | 0 |

The other pairs had a payment without its own id. In a region with replicas of both releases, 648 resends raced
with their originals under a leader of each, and no pair was paid twice.

Two cases stay undecidable. A resend that replaces its UETR or `TxId` without a flag is a new payment by
contract. And a bank with the scope `any` can pay one UETR in two regions, because neither may wait for the other.

A test on real processes paid a payment of 0.3 in another region twice, in three ways with two causes:

| Cause | Options | Chosen |
|---|---|---|
| The default was `home` from the activation on, and the CLI recorded `home_checked` afterwards, or never if the API activated | Record the scopes first, which version 3 cannot store; let each region record the others' answers in its chain, which needs a new event; make `home_checked` the default of a ledger that began before version 4 | The default. It needs no command to be safe, and the CLI's search and its index key are deleted. Its cost is one treasury command for each bank, without which new payments wait in an outage |
| Other regions were asked only for transfer ids, and a region outside the scope answered "send it to the home region" before it had read its keys | Send more ids, which misses `MsgId` and `EndToEndId`; return one bit for each key, which needs a second table for dates and truncation; return the matching transfers | The transfers. The one table runs again on the records of all regions, also before a copy or malformed terms are rejected, and the scope is its last row. Asking 0.3 for ids alone would keep the bug during an upgrade, so flagged payments wait for it |

That default stopped every bank's new payments in an outage, although few banks have ever debited another region. The
home region needed an answer that survives its restart and cannot become false:

| Question | Options | Chosen |
|---|---|---|
| Where the answer is kept | In memory, which a restart in the outage loses; in a file of each replica, which a wiped one lacks; in the chain | The chain: `RecordDebitedBanks`, once for each other region. The leader asks twice a second until it is there |
| What it lists | The banks without a debit, which omits each bank that is added later; the banks with one | Those with one, and those that the region may still debit. A home region never changes, so the list needs no update |
| How a region knows | Replicated state, which snapshots of 0.3 lack; a scan of the log; one more key in the id index, which this release rebuilds anyway | The key `REMOTE_DEBIT`, only on an upgraded ledger |
| A payment that was resolved under `any` before the activation, and is ordered after it | Wait for a timeout before answering, which a paused process outlasts; refuse it | The scope is part of the write's precondition, and a command that can change a scope makes the leader refuse older lookups. The payment is resolved again |
| A later scope `any` | Withdraw the answer, which needs the link; let a recorded scope override it | The override. No command removes a recorded scope |

A region that has `any` while the home region lacks that command is not asked, as on a new ledger.

A return needs neither that list nor the comparison: only the region of the original's credit account records it, under
an id that is derived from the original, and it has no payment key. A cancelled payment keeps the keys of its hold. The
other region's answer has whole transfers, so it is sent like the steps of a proof, which no relay may read.

A later test on real processes found three more bugs:

| Bug | Options | Chosen |
|---|---|---|
| A flagged payment was paid although its UETR was the id of a JSON transfer in another region, because the list covers only ISO 20022 payments | List JSON debits too, which adds an index entry to each and misses those after the activation; ask only connected regions, as 0.3 did, which pays twice in an outage; ask every region for a flagged payment | Every region. Flagged payments wait in an outage until the bank has `home` |
| A region that was stopped before the activation never answered, so all new payments were withheld for good | Read the alarms in each lookup and in the directory; record an empty list | The empty list. Unflagged payments are paid as in 0.3, and flagged ones still wait |
| Under `any`, two flagged copies in two regions both passed the remote lookup before either was recorded | Reserve the keys in the other regions, which needs a new event and an expiry; pay flagged payments in one region | Only the home region, whose precondition orders them. Another region still does the lookup, so that it names an original before it advises a resend |

The first of these tests also found that `PDIndication` was a flag only with text, as the first test had invented it. Swift's element is
empty or has an `EmissionList`.

The fixtures `0.1.0-payments` and `0.3.0-payments` exist because this release can no longer write old records,
and the set of 0.1.0 has no ISO 20022 payment. The released binaries wrote them with
`dev up --regions sg,fra --replicas 1 --banks 2`, from the messages in `saved/`.

## What can still be paid twice

| Case | Result |
|---|---|
| Concurrent flagged copies in two regions before version 4 | Fixed by deleting a condition: the rule that only the home region pays a flagged payment had begun at the activation, although it needs no format. On a ledger of 0.3.0 with three regions, 10 of 10 pairs were paid twice before, and none after. A replica of 0.3 keeps its own rule |
| An unflagged resend with another UETR, or that swaps a UETR for a `TxId` | The contract. A bank that pays an equal amount to the same payee again sends exactly that message, and `distinct_payments_settle_although_they_share_ids` pays 20 of them. A kept `TxId` is `AM05` if a UETR was added or dropped |
| An unflagged resend that debits another region under `any`, which every bank has before version 4 | Open. A cut-off region has the same state and input whether or not another has paid that UETR, so it pays both cases or withholds both. `any` is the first choice and `home_checked` the second. Asking only connected regions adds a round trip to each payment, and keeps the case in an outage or a race. Applying `home` before version 4 refuses the remote debits that 0.3 allows, while no command can record `any` |
| The same, after an alarm stopped the original's region before its list | Open. A rolled-back region cannot say what it has lost, and the home region has the same state in both cases. Waiting was built first, and stopped every bank's new payments. Listing the banks with an account in the mirror would stop those, and a mirror lags. A recorded `home_checked` chooses the wait |
| Records that lack a field: `MsgId`, the `TxId` or `InstrId` of version 1, the date before version 3 | Payments that differ only in that field left the same record, so no later rule can tell them apart. The upgrade notes list each case |

The list of debited banks cannot end the wait of a flagged payment. A JSON transfer has no scope, so a cut-off region can
debit any bank after it has sent any list, and the flagged resend of that transfer is then paid at home;
`flagged_resend_of_a_json_transfer_that_follows_the_list_of_debited_banks_is_not_paid` has that order. A second list, of JSON
debits up to the activation, would give an upgraded ledger the guarantee of a new one without a command. It was not built: it
needs another format and an index entry for each remote JSON debit, and a stopped region never sends it. After an alarm the
reply said only "has not answered", and now names the alarm and the scope `home`.

Against 0.3.0, the import is 2,199 lines shorter and the identity code 1,121, which includes its lookups across regions. Without
unit tests that is 1,746 and 1,128, or 126 short of the goal of 3,000: the spellings of old labels and those lookups had to
come back, because deleting them paid twice. A later count, at e7443d03, gave 2,163 for the import and 989 for the identity code, or 1,712
and 970 without unit tests. It took `client/import*` of the CLI, and these with their predecessors: the HTTP routes `payments` and `queries`,
`history/payments`, `payment_key`, and the modules `canonical_form`, `digest`, `identification`, `identity`, `instruction`, `known_transfers`,
`payment`, `previous_release`, `query_fields`, `routing`, `status_query` and `summary`.

## One UETR in regions that reach each other

The table above argues only from a region that is cut off. Release 0.4 also paid twice while every link worked
([bug 308](bugs/bug-308-one-uetr-in-two-regions.md)), and stopped local payments that it could have told from old ones ([bug 363](bugs/bug-363-outage-stopped-local-payments.md)).

| Question | Options | Chosen |
|---|---|---|
| Whom an unflagged payment asks under `any`, or under a recorded `home` | Nobody; every region, which is `home_checked`; every region whose link works | The last. A missing answer is a 503, which clients retry, unless the region is silent |
| When a region is silent | When its link is autonomous, or the leader has no round trip, which [paid twice](bugs/bug-438-one-uetr-after-a-change-of-leader.md); the gateway's `is_silent`, which only the leader has, and which counts a route through a third region that carries no payment; the duration of the leader's reports without a path | The duration. Each replica measures it from reports that it already gets, so no format changes |
| Two copies that both pass the lookup | A record in the other regions' chains, which needs an event in every verifier and a commit in each region for each payment; one arbiter in the home region, whose memory a failover loses; a claim in each region's own leader | The claims. Each region announces before it looks, so one sees the other. The submission is bound to the leader's term, so a lost claim cannot be used. The lower region wins a tie |
| What is claimed | Every key, which distinct payments of one amount share; the transfer id | The id. Concurrent copies under different ids still pass each other |
| A region has `any`, and the home region does not know | Ask at each payment, which an outage prevents; order the command | Another region accepts `any` only after the home region has confirmed it |
| Old payments in another region | Their keys in the chain, which is unbounded state and needs version 5; a file of each replica | The file, with 8 bytes for each key. A replica without it fetches it again, and waits meanwhile as 0.4 did |

A claim permits a submission for 10 s and is kept for 30 s. A leader that keeps a submission queued for longer, in one term, is the remaining gap.

## Forged cancellations

`verify-receipt` accepted an `ACCR` with the receipt of a hold that was never cancelled, and exited with 0. It applied the rule
of a pacs.002, whose refund has only its hold's receipt, and printed that the later status was not verified. The clients already
required the cancellation's own receipt, and now it does too. Fourteen other edits of a camt.029 were refused before.

## Business dates

Times in `BookgDt/DtTm` are valid, but AqBanking reads only `Dt`, and ofxstatement fails on a fraction
or a `Z`. An offset in `DtTm` would therefore not have helped. With a `date` or `time_zone`, the dates are now `Dt`, and the time
moved to `TxDtTm`. The zone database is in the binary, so that replicas with different system packages
write the same statement.

The items of a bulk issuance to one account shared an `AcctSvcrRef` without a time zone, so an importer that drops repeated references
would book only one. A suffix on every issuance would make it book each old one again. Only the later items get one, so the encoder
of a page needs the last position of the page before it.

A statement number needs a counter, and the ledger does not know which statements a bank has pulled.
The number of days since 1970 has no gaps and needs no state, but exists only for a whole day.

`TxsSummry` precedes the entries, and only a pass over them gives the totals. For millions of entries
that pass would outlast a client's timeout before the first byte, so it stops after 100,000.

## Dates, times and settlement accounts

Queuing a future payment needs replicated timers and a cancellation, so it is rejected. Every new
rejection is recorded, so that it is final, and so that an earlier record under the id is found first:
a resend of what 0.1 settled, or one that arrives after its `RjctTm`, gets its first outcome. Leaving
`RjctTm` to the `deadline` alone would hold an expired payment for a whole outage.

Regions have no time zone. UTC alone rejects Singapore's payments until 08:00, and accepting any date
that has begun somewhere settles up to a day early. The message's own offset decides. A message
without any was judged in UTC at first. Its `CreDtTm` is the sender's local time, so a date that it has
reached has begun for the sender. Judging at UTC+14 instead would settle tomorrow's payment from Virginia
at 05:00 today.

`SttlmAcct` cannot select another region: 0.1 ignored it and settled at home, so a resend would
settle again there. A `SttlmAcct` that is no ledger account is rejected, although two third-party
samples have one, because paying from the default account is not what the message says.

## A receiver's status query

The index is by sender and id, and a query names no sender. A second index by receiver would add a
write to every transfer. The gateway instead looks the id up for each member, and throttles large
queries. Senders' ids can collide, so the answer names the sender, the accounts and the amount.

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

## The group status below version 4

A mix of `PDNG` and `RJCT` stays `PART` until version 4 is active, although nothing was accepted. `GrpSts` is neither stored nor signed, but the
command and the Python SDK of 0.3 refuse a report with any other value for a mix, and banks may use them until the activation.

## Parsing

`quick-xml` is a pull parser, so the limits on depth, elements and tag size apply before anything is
allocated for the excess. The tree is then searched by local name. Types generated from the schemas
would need one set for each version, and would refuse two of the eleven third-party samples whose
meaning is clear: one has elements out of order, and one has no `Document`.

Elements shared a namespace only with their predecessor, so two alternating namespaces of 4,000 bytes
were copied 500,000 times. Interning would still hash 2 GB. Each declaration is now copied once, and
found by its prefix. The threads for large bodies were first in, first out; callers now take turns,
and one holds at most two of the four. The two changes were measured together.

One region of three replicas, on a shared 32-core machine with a load average of 38 to 135. Eight
connections of one bank repeat the 3 MB message, while another bank sends batches of 100 transfers to
the same replica for 10 s. The runs alternated; the new binary had the dev profile. No batch failed.

| | 0.1.0 | Now |
|---|---|---|
| One message: growth of the peak RSS, MiB | 2,135; 2,133; 2,135 | 91; 89; 91 |
| One message: seconds | 4.8; 7.4; 2.7 | 0.14; 0.23; 0.23 |
| Eight connections: peak RSS, MiB | 8,433; 8,540; 7,234 | 416; 386; 418 |
| The other bank's p99 alone, ms | 12.0; 11.3; 14.5 | 14.6; 14.0; 17.3 |
| Beside them, ms | 6,652; 8,252; 4,558 (the worst of 3 to 5 batches) | 23.7; 34.5; 24.5 |
| Ratio | | 1.6; 2.5; 1.4 |

The load average rose from 45 to 75 around the run with 2.5, whose cause was not isolated.

The first camt.053 writer split paths and text with `str::split`, and took 3.2 µs for an entry in one
run on a busy machine. Splitting bytes, and copying plain ASCII without escaping, gave 0.8 to 1.9 µs
in two runs. The two changes were not measured separately.
