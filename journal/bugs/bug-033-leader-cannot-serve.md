# Bug 33: a leader that could not serve stayed the leader

**Found by** independent tests of disks, clocks and links. Low memory and a lost key were leads from
reading the code, and both were then reproduced.

**How it showed.** A region's writes or cross-region transfers stopped although its followers were
healthy: the leader had a nearly full disk, little memory, stalled reads, a rebuild, a clock outside the
certificates' validity, no signing key, or no route to the other regions.

**Cause.** Raft deposes only a leader that sends no heartbeats. Two special cases existed, for slow
writes and, once per process, for a rebuild. Neither knew anything about the successor.

**Fix.** Every replica measures one `Fitness`, and leader and followers exchange it twice a second. The
leader hands over to a follower that is better in one respect and no worse in any more severe one, with
a backoff and in cyclic order. A stopping leader prefers healthy successors too.

A leader cannot tell its own lost route from a link outage. Blind rotation with a backoff would have
changed leaders for the whole of a long outage, which is when local settlement matters most. So followers
test the path themselves, with a handshake that any replica of the other region answers. In an outage
they fail as the leader does.

**Tests.** In `storage_faults::devices`, the four tests of a repeated election, stalled execution, a
stopping leader and memory. `membership::certificates::leader_hands_over_only_if_a_follower_completes_the_handshakes_that_it_cannot`
also checks that an outage moves nothing. The unit tests of `node::handover` cover the backoff and
flapping links. The lost key is in the test of [bug 71](bug-071-lost-key-does-not-vote.md).

**Cost.** Two small messages a second in each direction per follower. Without a session, one handshake a
second per voter and region. A replica of an earlier release neither reports nor probes, so it counts as
locally healthy and as no help for the links. The simulator does not model the probes.
