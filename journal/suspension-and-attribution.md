# Suspending a bank, and recording senders

## Problem

A bank with frozen accounts could open another, and one with a revoked credential still received
payments. The chain named the credential of a command, but only the role behind a freeze or an issuance.

## Decisions

The alternatives were not built, and the cost of the check was not timed.

| Decision | Alternative | Reason |
|---|---|---|
| Execution checks a set of suspended banks, which is normally empty | Refusing at the HTTP layer | Incoming holds never pass that layer, and an auditor can replay a rule |
| The destination checks only the payee's bank | Checking the payer's too | A hold that was accepted before the suspension ends as it would have |
| Opening an existing account again still settles | Rejecting every opening | The resend of an opening with an unknown outcome would deny an account that exists |
| `Attributed` wraps a released request with a credential and a reference | A separate event beside the request | One receipt covers both, and a resend compares the reference |
| The wrapped request decodes through an enum of four variants | Decoding any `Request` | Nested wrappers would allow unbounded recursion |

## What failed

The compiler does not find a `matches!` that ignores the wrapper. One in the activity index turned every
issuance into a redemption, which the statement tests caught. Match on `Request::get_operation`.
