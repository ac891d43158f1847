# Bug 364: only the first address of a DNS name was dialled

**Found by** a model tester, whose replicas listened on the second address of each name. The region elected no leader.

**Cause.** The resolver kept one address for as long as DNS listed it.

**Fix.** It probes the addresses of a name that has several, and changes to one that answers if the current one does not.
A peer is probed with a TCP connection, and another region with a datagram that makes QUIC negotiate a version. The choice is in
the resolver, so the dialler, the epoch probe and the WAN transport share it.

**Test.** `address_changes_only_to_one_that_answers`.

**Cost.** One probe of each such address every 10 s, or every second while none answers. A silent address delays the first
use of its name by 2 s. An address at which another program answers is not left.
