# Administration commands and credentials

## The command path

An operator's change must be safe to retry, attributed in the chain, and possible in a region that is
cut off.

| Option | Verdict |
|---|---|
| A `Control` command, as the gateway uses | It has no key, outcome or receipt, and only the leader originates one. A delayed duplicate of `pause` would undo a later `resume` |
| Through global consensus, once for all regions | A region that is cut off could not revoke a stolen credential or pause its own drain |
| An ordinary `Request`, sent to each region | Chosen. The id index, forwarding, receipts and `audit replay` work unchanged |

The cost is that regions can disagree until the operator repeats the command with its id. The event
holds the sender's credential id, so the comparison of a resend ignores that field: otherwise a retry
after a rotation would conflict.

The verifier normally shares no logic with the state machine. `Administration::apply` is in `types` and
is shared, because it moves no money, and every action would otherwise be written twice.

## Where a drain is limited

| Option | Verdict |
|---|---|
| Cap the leader's pacer | It paces holds and outcomes from one queue, so a pause would also stop releases and refunds, and all sources at once |
| Stop the sender | 48 MiB are already at the receiver, which is the region that needs relief |
| Bound the sequence number that the receiving gateway proposes | Chosen. It is per source, costs one map lookup per poll, and the existing window pushes back on the sender |

New transfers cannot overtake a paused backlog, because a channel is gapless. A limit therefore always
expires.

## Who issues a bank's credential

"Operators cannot move money" is empty if an operator can create a bank's certificate.

| Option | Verdict |
|---|---|
| The replicas sign certificates on an operator's command | The operator could pay itself, and the authority's key would be on 21 hosts |
| Any signed certificate works, with a revocation list | The record of an issuance would be optional, so nobody could list what to revoke |
| The custodian signs, and an operator records | Chosen |

Counting operator credentials to protect the last one needs the initial ones in the state, and counts
lost keys as working. Refusing self-revocation needs neither: the sender has just shown that it works.

## Revocation on a replica that is behind

A check when the request arrives is not enough. An isolated follower accepts the request, rejoins, and
forwards it. Passing the credential down to the state machine would add bytes and a lookup to every
transfer. Instead the leader raises its admission floor at a revocation, which sends such a write back
through a ReadIndex, and the HTTP layer repeats its check each time the handler resumes.

That left one window: a replica that executed the revocation between that check and the id lookup
reported a height above the floor, and the write was recorded. The lookup now checks the credential
itself, in the view that its reader already holds. That alone was not enough, because the executor
stored the height before it published the view, so a reader could pair the revocation's height with the
view before it. Both now change under the view's lock, which a reader took anyway.

## Graceful shutdown

The leader hands over first, and then the listener drains. In the test of a rolling restart of 21
replicas (debug build, busy 32-core machine, 96 closed-loop senders), 51,422 transfers in 12.3 s had no
failure, and the longest call took 110 ms. Under `zledger bench` at 3,000 transfers/s in each of three
regions, on an overloaded machine (load average above 80), all 21 were restarted within 15 s. None of
416,601 transfers failed, and the checker passed. 1,687 reads went unanswered: the benchmark sends each
read once, to one replica.

A certificate is renewed by such a restart. Reloading it in place would need a resolver for each of the
three listeners and the dialers, to save a restart that no client notices.
