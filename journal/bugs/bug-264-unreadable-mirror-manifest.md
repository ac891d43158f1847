# Bug 264: an unreadable sector of a mirror's manifest stopped the replica for good

**Found by** an independent test of power cuts, on an emulated device that refuses a write to a part of an unreadable
sector.

**How it showed.** A power cut left the sector of the last written `mirror-manifest-N` unreadable. The replica exited
with 74 about 2 s after its start, although its log was intact. With two such replicas of three, the region refused
writes until an operator acted.

**Cause.** [Bug 249](bug-249-unreadable-file-overwritten-in-place.md) again: the slot was read as damaged, and then
overwritten in place with less than a physical sector.

**Fix.** `open_for_overwrite` moved to `storage`, and the mirror opens both slots with it. It now reads the whole file,
because a manifest can exceed one sector. The mirror never appends to a data file from before a restart.

**Test.** `unreadable_slot_is_replaced` in `mirror`.

**Cost.** Each slot is read once more at the start.
