# An outage of the archive ended replicas

**Found by** a model tester.

**Symptom.** A stopped region's query about an archived decision ended each leader in turn. A repaired replica
exited at every rejoin.

**Cause.** The gateway and the consensus actor read archived blocks on their own threads, and any unknown
`io::ErrorKind` stopped the process.

**Fix.** The gateway reads without the archive, has the block loaded in the background, and answers the
repeated query. The rejoin reads no archived entry (bug 302). The error has a type, `ArchiveError`, and one
that reaches a driver reopens the replica.

**Test.** `gateway_actor::tests::query_for_an_archived_decision_is_left_to_be_repeated` and
`archive::tests::unproven_election_is_found_while_the_archive_is_down`.

**Cost.** A query about an archived decision is answered at its second attempt or later.
