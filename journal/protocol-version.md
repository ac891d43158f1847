# The protocol version

## Problem

Release 0.1.0 could not be changed. A block with a new request type decodes as malformed on an old
replica, which then quarantines itself as tampered. `Format::VERSION` was one constant for reading,
writing and hashing, so raising it would have changed the hash of every old event. Execution had no
rule version, so a corrected rule would have made a wiped replica diverge. The released binary cannot
be taught anything, so all safety had to come from the new side.

## Which version an encoding has

| Option | For | Against |
|---|---|---|
| The version that is active at the block's height | The obvious reading of "version" | Every hash needs the height's version, also in a receipt, a proof or a parcel that another region made. Offline verifiers would need each region's activation height. Every transfer would be unreadable to old verifiers from the activation on |
| **The lowest version that can represent the value** | A hash stays a function of the value alone. Old values keep their bytes without any code. A plain transfer's receipt stays readable to a 0.1 verifier | Each enum that grows needs a `get_version`, and a struct cannot simply gain a field |

The second was built. The matches in `get_version` are exhaustive, so a new variant does not compile
without a version. Rules, unlike encodings, do follow the height: they read
`Administration::protocol_version`.

`Administration` is the one stored struct that had to grow. It is nested in the snapshot and in the
auditor's replay state. Giving both containers two layouts would have repeated the migration, so the
struct describes itself: a height of `u64::MAX` marks the later layout. At version 1 it is written in
the old layout, which is what lets a replica go back to 0.1.0 without rebuilding its snapshot.

## What makes it safe

The first design had two recorded steps: each region *prepares* a version, which shuts older binaries
out, and *activates* it once it has every region's signed preparation. That makes the operator's check
the safety argument, and a check is stale as soon as it has waited: a replica can be downgraded, or a
region restored, between the check and the commit.

So safety is in the transports instead. ALPN selects the highest common version, and a sender drops
every message above it. An append has the version of its entries, and a range of parcels that of its
parcels. An old replica therefore never stores a block that it cannot decode, and an old region never
gets a parcel that it would report as an `invalid_head`. With that, one step is enough, and the check
before the activation only prevents stalls.

Two consequences were accepted:

- A region that has not activated still credits holds of a later version from one that has. Holding
  them back would block the ordered channel, and all of its replicas passed the other region's check.
- The activation needs every member to be reachable, learners too, not a majority. A dead replica
  must be removed first. Assuming its version would let it return as a voter that can never catch up.

An old binary on an activated directory would have taken the snapshot for damage and deleted the
derived files before it stopped at the first new block. The identity file is read first, and 0.1.0
already refuses another version of it, so the log's writer raises that version before it appends the
first later entry.

## Tests

`checks/upgrade/run` lets 0.1.0's own `dev up` create and supervise 3 x 7 replicas, and replaces the
binary underneath it. Three seeds in eight of the simulator run mixed versions, with downgrades and
activations at random times. The simulator's older release is the present code behind the version
filter, so only the real upgrade shows that the old *decoder* agrees.

Two runs of the real upgrade sent 40,983 and 25,445 transfers, and none failed. With the version of an
append forced to 1, one of the first 240 seeds fails, with an entry on a machine that cannot decode it.
That is rare because it needs a downgrade between the check and the machine's first later entry.

## Running beside one release only

Release 0.3 ran beside 0.1 and 0.2. That took branches in elections, restores, answers, global consensus
and the mirror, and left four known issues that no branch could end, because the old binary was the one
that misbehaved. Two designs were considered:

| Design | Cost |
|---|---|
| Start only on data where version 3 is active and the mirror is rebuilt | Also deletes the mirror's rebuild, about 200 lines. But an old backup or a stopped 0.1 ledger then needs a 0.3 binary and a running cluster |
| Open all data, and refuse old peers (chosen) | The rebuild and the old execution rules stay |

The refusal is the ALPN list: versions below 3 are not offered. Both old releases answer that with the TLS
alert `no_application_protocol`, on TCP and on QUIC, so the new replica can name the cause. Such a peer
counts as running, as one with a refused key does. The cause was first shown only as the reason for a
missing leader. With real binaries it never appeared: a replica that has just been upgraded is unproven, so
its rejoin was reported instead. It now comes first.

On 3 x 7 real replicas under load, no transfer failed: 31,678 during the rolling upgrade from 0.3.0, and
78,997 and 79,270 while each region of 0.2.0 and 0.1.0 was stopped once. The simulator's older release
now has version 3. A third of its complete upgrades start with a ledger of version 1 or 2, which keeps
the old execution rules under faults. Its check of block times, which version 1 peers had switched off,
now covers the upgrades too.

## Freezing the released variants

The encoding is positional, and an unreleased line had given ten types other meanings at released
indexes, with the released version 2. A list of names and indexes, read from the source, would miss three
kinds of that collision: the same name with another payload, a new variant with a released version, and
new fields under an old layout marker. Handwritten samples would miss the next variant that nobody adds
to them. So a deserializer without input builds one value for each path of variants that a format can
contain, about 2,400 in all, and the test compares each one's version and hash. A path with an unknown
variant must have an unreleased version, in every format that contains it. The two marker layouts have
literal bytes.

Five planted changes all failed the test: a lowered version, swapped variants, an unlisted variant of
version 3, and a field appended to each marker layout. The first new variant after it found a real
fault: `ClosureAnswer` had version 3 whatever its events were.

The first rule was that every unlisted path is new. But `channel_stopped` occurs only in a refund, and
other events do not take its version. Freezing those impossible values would have forbidden the natural
way to version a later reason, so they are left out. The test cannot see two fields of one type that
change places. The fixtures do.

## Two lines of formats in version 4

Commit 3cea187 had put its formats and rules into version 2, and main had used the same variant indexes for version 3.
Main's stayed, and the others follow them at version 4. The samples of the released formats found three things that
reading had not:

- `Administration` had gained three fields under the marker of version 2, with no conflict in git. They are now in the
  layout of version 4 alone.
- `DeliverFinalOutcomes` and `RecordFinalHead` had the constant version 3, although a reason or a head in them can now
  have version 4.
- A channel's `is_stopped` had become an enum with the same bytes. The samples choose `true` for a flag and the first
  variant for an enum, so 300 of them changed. The field is now read as a byte, and the released files are untouched.

The auditor's saved state keeps the layout of release 0.3 in its first record, and has the new fields in later ones. A
state of release 0.3 lacks those and some spill files, so its replay starts again.
