# Bug 193: a region whose channels were all stopped never confirmed a correction of its clocks

**Found by** an independent test of restores.

**How it showed.** A region was restored with `--accept-rollback` on hosts whose clocks were wrong by 10
minutes. After their correction its time stayed unconfirmed for good, and transfers with deadlines got 503.

**Cause.** A step needed a majority of all regions, although no sample crosses a stopped channel. Only the
wait after a restart knew that ([bug 162](bug-162-stopped-region-awaited-clocks.md)).

**Fix.** Both use one count of the regions that can answer. A step needs a majority of those, which also
repairs a ledger of four with two stopped regions. With none, a step or a contradiction ends after 60 s.

**Tests.** `region_whose_channels_are_stopped_confirms_a_correction_of_its_clocks`, which failed before,
`stopped_regions_do_not_count_toward_a_confirmation` and `contradiction_expires_once_no_peer_can_answer`.

**Cost.** Such a region follows a wrong majority of its clocks after 60 s, as a ledger of one region does.
