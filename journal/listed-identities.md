# Only listed credentials and replicas

## Problem

The holder of `ca.key` alone could do three things that the documents rule out:

1. Sign a treasury's certificate with the name `initial-credential.invalid`, and issue money. That
   name was the only sign of a credential that was generated with the ledger.
2. Sign an operator's certificate, let it record itself, and then record a treasury's.
3. Sign a replica's certificate for any index, a member's included, and connect to the peer port or
   to another region. Consensus counts a peer by the index in its certificate.

## Clients

A version 2 trust root lists the initial credentials, and they seed `Administration`, so they are
listed, renewed and revoked like any other. A version 1 trust root cannot change. Its ledger gets
the list from one command, which also starts the enforcement. That command counts as a revocation
for the leader's check of stale lookups, because a replica that replays its history still accepts
the name.

Removing self-recording would leave no way back from a lost operator's key, and `init --requests`
has no client keys yet. So the first operator of a region may record itself. A later one needs a file
on the host, which takes a second party. The custodian can still race the first operator; that one is
then refused, which shows it.

## Replicas

| Option | Why not |
|---|---|
| List TLS keys in the trust root and the member sets | It changes the member set, which verifiers read. Existing ledgers need every host's key collected. A wiped replica does not know added ones |
| A signature by the signing key, in a certificate extension | Every key rotation would need the offline authority |
| That signature and the member sets as an extra entry of the TLS chain | It needs no round trip, but rustls limits a handshake message to 64 KiB, and the sets only grow |
| The same, sent after the handshake (chosen) | One more round trip on the peer port; none between regions, where it follows the hello |

The member sets prove themselves from the trust root, so a wiped replica can check a leader that was
added later. The signature covers the certificate, not the TLS session, so it is checked again when
the verifier learns of a new set, with no new message. The three QUIC connections of a session must
therefore have one certificate.

Between regions, a key that only an earlier or a forked set lists gets the restricted session of a
removed replica. A rolled-back region is still heard.

Two cases shaped the rest. Both were found by reasoning, not by a failure:

- A replica erases its old key once it has executed the rotation. After a restart or a wipe it may
  not have executed that yet, and if its peers have not either, nobody can check its key and no leader
  can be elected. So the sets are also stored next to the key, before the erasure. The same file
  keeps the enforcement on across a wipe.
- A connection that was proven with a rotated key is closed and opened again. The node is not told,
  because followers would take that for the leader's failure.

A replica that awaits its addition has no chain, so it knows only the trust root's credentials. It
answered 503 to every other operator's request for its enrollment, and after `init --requests` no
replica could be added. The tests used the initial operator of `dev up`; following the manual found it.
Such a replica now enrolls for any operator certificate of the authority. That reveals a public key and
addresses, and `AddLearner` still needs a recorded operator. `recovery-operator.pem` on the new host was
the alternative, but it is one more step, and would stay there as a standing consent.

## Limits

- A replica that is catching up accepts a key that a set which it lacks has retired. Using that takes
  both the retired key and `ca.key`.
- Clients do not ask a server for the proof.
- The cost of a proof with many member sets was not measured. Known sets are compared, not verified.

## Why a ledger of 0.1 still waits for `record-initial`

Its trust root lists no credentials, so only an operator can say which initial certificates are genuine.
For replicas, enforcement from the first start looked possible once every peer sent a proof. It was
rejected after reading the start-up path: 0.1 wrote no listing file, so a replica whose key was rotated
can prove that key only after it has executed the rotation, which can need an election among peers that
refuse it.
