# Compatibility fixtures

## Problem

A later version must read this release's data. Checking balances after a start does not show that: a
replica discards what it cannot decode and rebuilds it from the log, or fetches it from another region.
The answers stay right, and an upgrade of a large ledger would execute its whole history.

## Options

| Option | Result |
|---|---|
| Require unchanged bytes in every file | Wrong. A start creates empty derived files and the preallocated segment again, and truncates the activity segments to the last leaf |
| Require the same inode, a retained prefix, the delta's height in the log, and a clean scrub | Chosen. With `SnapshotLayout` at version 2, every answer was right and only this failed |
| Start with the link up | Not used: the other region could refill a lost mirror. With 100% loss and `MirrorManifest` at version 2, the remote read failed |
| Rely on those checks for the activity index | Not enough: a truncated and rebuilt index has the same inode and bytes. A second test flips a stored bit, and requires a report |
| Compare saved receipts byte for byte with new ones | Failed. A cached block keeps its signature from before a key rotation, and a restarted replica signs with the new key. Saved receipts are verified instead |
| Store certificates | Not used, because they expire. The test passed with the clock 5 years earlier and 12 years later |

## Size

Two regions of one replica take 130 kB compressed. A sealed log segment needs 4 MiB of entries; bulk
issuances with repeated items fill one, and the set then has about 270 kB. It has no head with several
signatures and no added replica; the test vectors have member sets and such heads.

## The unreleased work after 0.1

The unchanged writer produced a set with almost nothing of protocol version 2. It now also records a
return, an ISO 20022 payment, limits, a suspension, a detour setting, a cancellation whose hold is not
resolved, and an export that starts at a state root. The set has 294 kB.

Its trust root lists the clients' keys, so new keys would not work. The set keeps those keys, and each
run signs new certificates for them. It has no readmission, later attempt or archive; the test vectors
have readmissions. It was written before this release's renames, and read after them.

## Release 0.4.0

The ordinary set adds a return, a cancellation, details, a floor, a debit scope, a suspension, a read-only credential, a threshold and an
open approval. It has 300 kB. The records that matter most at version 4 did not fit its test, which requires two untouched snapshots and fixed
balances in every release's set. So `0.4.0-incidents` has them: packed and compressed holds, shared leaves, release plans, an expiry, a
state root with a backlog, a readmission with a shortfall, an epoch, a followed backup and an archive object.

That set has 2.8 MB. Release plans need 50,000 holds, whose id indexes take 1.1 MB of it, because keyed hashes do not compress. A smaller
backlog would leave out the record of every large drain. It has no alarm, declared loss or verdict; `test-vectors/released` freezes
only their encodings.

Two assumptions were wrong:

- **That a set passes at any date.** With the clock two hours before the set's time, a saved statement gets 503, correctly: the region cannot
  confirm that its period has ended. The set of 0.3.0 does the same a year before its time. The new sets are written with the clock a year back.
- **That the test waits for a slow machine.** It took 66 s at any load, 60 s of them for a scrub pass at the default rate, within a
  timeout of 90 s. At 8 MiB/s it takes 22 s. The scrub yields to background work, so a finished pass still implies that the start's merges are over.
