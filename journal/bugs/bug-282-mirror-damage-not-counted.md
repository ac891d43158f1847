# Only the scrub counted a damaged mirror layer

**Found by** an independent test of storage.

**How it showed.** A replica started with damaged mirror files, fetched the layers again, and reported a `damage_count` of 0.
So no alert pointed at its disk.

**Cause.** Only the scrub counted. A start, a read or a merge that found the damage first discarded the layer with a warning in the log.

**Fix.** The mirror reports each layer that it discards as damaged, whatever found it, and the replica counts that. A damaged manifest is
not counted, because a power cut during its write leaves the same.

**Tests.** `mirror_damage_that_a_start_finds_is_counted` in the cluster tests. The mirror's simulation requires a report after a read and
after the scrub.
