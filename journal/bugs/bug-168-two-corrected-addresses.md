# Bug 168: two replicas with corrected addresses never connected

**Found by** an independent test of the fix of [bug 72](bug-072-corrected-address-not-dialled.md).

**How it showed.** Two replicas were added with a wrong `peer_address`, and corrected. When the third
voter crashed, they elected no leader.

**Cause.** A replica learned a corrected address only from its owner's connection, and each of the two
dialled the other's recorded address.

**Fix.** From protocol version 3 on, a replica relays the addresses that were announced to it. Each
replica stores the last known ones in `listing-REGION-INDEX.json`, so they survive its restart. A
replica's own announcement outranks both, and TLS still identifies whoever answers.

**Test.** `deployment_guide::procedures::replicas_with_corrected_addresses_form_a_majority`, which failed
before.

**Cost.** One small frame per connection and one write of that file whenever an address is learned.
