# Bug 37: the holds of an outage had the time of their parcel's first hold

**Found by** an independent test of the connectors.

**How it showed.** Two banks paid over a cut link, 30 s apart. The second payment had the first one's time
in `original_time`, in camt.053's `AccptncDtTm`, and in `held_since`.

**Cause.** A parcel has one time. Protocol version 2 keeps it open across seals during an outage, to
store full parcels, and no reader of that time was changed.

**Fix.** At version 3 a parcel lists each hold at which the block time changes. The times are therefore
exact, also on a connected link. A parcel without a change keeps the old layout and hash, and a marker
announces the new one, so blocks and snapshots of both releases still decode. A parcel that is open at
the activation gets exact times from there on. `held_since` comes from the hold's own block, and so is
right for older holds too.

Closing a parcel at every seal again would store 960,000 tiny ones in a four-hour outage. Recording
times only in parcels that outlive a seal needs one more flag in the snapshot, for a weaker result.

**What stays.** A credit of a hold from before version 3 keeps its `original_time`. The destination has
no other, and a closed statement must not change.

**Tests.** `holds::hold_of_an_outage_is_reported_with_its_own_time` on real processes, and the state
machine's `parcel_of_an_outage_*`, which include snapshots, a time reset and version 2's bytes. A new test
vector checks the Go verifier. That verifier also lacked `SetGlobalBase`, and so misnumbered the next control.

**Cost.** By the format, 11 bytes for a parcel that spans several times, and 2 to 5 bytes for each change.
A reconciliation report reads the block of each row's oldest hold.
