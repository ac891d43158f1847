# Returns and later attempts

## Problem

A return must never take its original's returns above the original's amount, and a payment that
lacked funds must settle at most once however often it is tried again. Both are rules about an old
transfer. The state machine knows no old transfer: its memory follows the account count, and
execution never reads the index. A replica that reads the history and then submits is stale by the
time its request is ordered, so two replicas could each return the whole amount.

## What orders the returns of one original

| Option | Result |
|---|---|
| The state keeps each returned original's total | Memory and snapshots grow with the history. Not built |
| The leader reads the total, and tracks what it has proposed | An index read on the thread that orders all writes, and a second index by original. Not built |
| One return per original, under an id derived from the original | No second partial return, and one rejection blocks the original forever. Not built |
| The client states the return's number | A pacs.004 has no such element. Not built |
| **The n-th return has an id derived from the original and n** | Chosen |

The ledger already gives an id one outcome, through leader changes and restarts, so a derived id is
a compare-and-swap. A replica reads all of an original's ids, and submits under the first free one after the last return.
It then reads again: if another request won, it adds that one to its total and goes on. Whoever records
number n has therefore read all of 1 to n-1. A held return counts as paid, and can only become
settled or refunded, so a stale status never understates the total.

The bank's own key is inside the record, and the same read finds a resend. The costs:

- The bank does not choose the return's transfer id.
- A return takes two linearizable reads of every id. So an original has at most 64 returns.
- The bank can use a derived id for another request. That id is skipped. A status change under it is
  invisible to a read of transfers, which is why an id that was submitted to counts as used.

Only the credited account's region orders returns, because ids are unique per region.

Release 0.4 submitted after the highest *used* id. A bank's transfer under a later id then let two concurrent returns take different
numbers ([bug 305](bugs/bug-305-returns-exceed-original.md)). Now another request under a derived id only removes that id from the sequence: whoever has read the
same returns reaches the same first free id, or loses against a used one and reads again. A separate id space would need a new request key in every index and
verifier, and would protect nothing before its activation. It was not built.

## An excess is recorded

A 409 without a record looked enough. But a held return can be refunded, and a delayed copy of the
refused request would then settle. The excess is recorded as a transfer to the null account, like a
rejected ISO 20022 payment. Execution renames the reason to `exceeds_original` only after a local
transfer has failed, so a transfer that settles, is held or is delivered runs no new code.

A return of an unknown original cannot be recorded, since its id follows from the original's sender.
A fallback id would not help: one copy could record the rejection while another, which just saw the
original arrive, settles. It is therefore `PDNG AG09`, as in a status query.
For a time it was an unrecorded `RJCT` while all links were connected, because a gateway can take `PDNG` for a
return on its way. But a hedged or delayed copy could then settle after that rejection, so it was a wrong answer.
A recorded rejection that counts only if it precedes the original in the chain would be final, but needs a
new rule in every verifier, and was not built.

## Identity of a return

A pacs.004 has its original's ids, and the first version showed them through the same accessor as a
payment's. The index of payment keys would then have filed a return as the returning bank's own payment
with that `TxId`, so that its later payment was `AM05`. Filtering at each of the five callers was one option. Instead
`get_payment` is empty for a return, and the few places that display it ask for it by name.

Returns then got the rules that payments have (`iso20022.md`, "Identity by exact keys"):

| Case | First version | Now |
|---|---|---|
| No `RtrId` | A key from `MsgId` and the index, so a resend with a new `MsgId` paid a partial return twice | Refused. One fixed key per original would report a second equal return as settled |
| A flagged copy with another `RtrId` | Paid | `PDNG DUPL` if the amount is equal. The record keeps the flag, so the order of arrival does not matter |
| A copy for information | Recorded as rejected, which blocked its original | Not recorded |
| A second payment gains the original's ids | The resend of a paid return was `RJCT` | `PDNG NARR` |

## Attempts

Attempts were built and then removed. Their encoding lost a payment's origin, and each payment would have
had ten ids in every search for duplicates. A payment that lacked funds is sent again with a new UETR.

| Option | Result |
|---|---|
| Do not record `AM04` | A delayed resend settles what the bank has since paid by another route. Not built |
| A new `MsgId` or `InstrId` is a new attempt | Gateways renew both in plain resends. Not built |
| A flag that means "once more" | A resend of the flagged request is another attempt. Not built |
| **A number, outside the message** | Chosen. The message stays byte for byte the same |

Attempt n has a derived id, and is submitted only after the recorded `AM04` of attempt n-1. A
receiver in another region has no record of the rejected ones, so its lookup by UETR tries the id of
every attempt. That makes a receiver's pacs.028 ten times as many index lookups, and is the reason for
the limit of 10.

## Gaps after a rebuild

The first version stopped at the first free id, on the assumption that used ids have no gaps. The
independent checker's review found that a region's rebuild breaks it: it restores credited holds, but
not local rejections. A resend would then fill the gap and pay again. Returns now read all 64 ids, and
every ISO 20022 payment all 10.

Only a rebuild makes a gap, so a first attempt now reads the 10 ids only in a region that was readmitted.
Elsewhere it has the one lookup of any new transfer. With 28 million transfers, in three alternating runs on
a loaded machine:

| | Always 10 ids | Only after a rebuild |
|---|---|---|
| Index pages read per payment | 1.20-1.26 | 0.05-0.07 |
| Replica's CPU time per payment, 4,096 in a message | 63-86 us | 31-33 us |
| Median time of such a message | 276-416 ms | 128-144 ms |
| Median time of a message with one payment | 5.7-6.8 ms | 5.4-7.2 ms |

A readmitted region keeps the higher cost. A marker for the first attempt, written by the rebuild, would
remove it, but every verifier of a rebuild would need a rule for that. It was not built.

## The auditor

Repeating the derivation would only repeat its bugs. The replay sums what the events moved, in the
order of the chain, and compares each sum with the original. Spilling every transfer in case it is
returned later would cost each audit more than its keys do. Each return instead has its original's
position, and the auditor reads only those pages of the export again.
