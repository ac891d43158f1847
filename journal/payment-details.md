# Payment details

## Problem

The receiving bank got only the amount, two ledger accounts and the ids of a payment. It could not credit or screen its customer without a second
network that also survives an outage. A transfer now carries up to 4 KiB of text, and one without any has the same bytes, size in memory and hashes as before.

## Options

Only the chosen ones were built. The others were rejected by reasoning.

| Question | Choice | Rejected |
|---|---|---|
| Where in a transfer? | A variant of the boxed reference, which wraps any other | A field: `Transfer` would grow past 72 bytes, and needs a new layout |
| What is hashed? | The leaves of events and transfers have a salted digest. Everything stored or sent has the open form | Only the digest in events: an export and a readmission could then not rebuild the hold batches, whose leaves hash their bytes. The text in the leaf: evidence could never be shown without it |
| Who draws the salt? | The replica that validates the request. A resend is compared without it | One derived from the region's secret, which does not exist just after the activation |
| What does the gateway keep? | A whole message with one transaction, so the lookup and the feed deliver a pacs.008 without a new route | `CdtTrfTxInf` alone, which is about 300 bytes shorter, but lacks the version, the group's date and agents, and the settlement method |
| A payment above the limit? | A recorded rejection, only if it is new | A rejection while parsing, which would report the resend of a payment of release 0.3 as rejected although it was paid |
| Does a hold batch close at a size? | No. It has at most 1.2 MB, and a range may have 2 MiB | A rule at 256 KiB, which the state machine, the auditor and a readmission would all need |

## Limits that counted items

| Limit | Change |
|---|---|
| The leader's queues and rounds | 512 bytes of details weigh as much as a transfer |
| A submission | At most 8 MiB of details. Only a message can exceed its body's size, by repeating the group header |
| A frame between replicas | 32 MiB. The largest block has about 19 MB, by the constants |
| The block cache | Counts the details |
| Pages of feeds and statements | End at 4 MiB of details |
| Payments that another region looks up | Have only the digest |

## Not done

- **Compression.** The log, the outbox and the links carry the text as it is, so the drain's target for payment details is unmeasured and probably
  missed: 1 KB is 35 times a plain hold. `journal/batch-drain.md` has the plan for the destination's log.
- The drain's pacer, the 65,536 proposed holds of a channel and the HTTP server's memory for a lookup still count items, which can now have 4.7 KB.
- No command strips the details from a proof. The Rust and Go verifiers decode that form, and the Python SDK does not.
