# Bug 250: a backup from a disk left out blocks around an unreadable sector

**Found by** an independent test of power cuts.

**How it showed.** With the log's last physical sector unreadable, `backup create --from-disk` copied 1,575 of 2,096
blocks and failed. A log under 32 KiB counted as having no readable block, which `restore --whole-region` replaces
without a flag.

**Cause.** The scan restored the sector from its copy into an overlay, but the overlay read the device first and
returned its error. The scan then gave up all 32 KiB of that read. A replica's own repair shared the second mistake.

**Fix.** The overlay reads only what was not overwritten. Every scan retries a failed read by physical sector.

**Tests.** `unreadable_last_sector_is_read_from_its_copy` and `unreadable_sector_hides_only_its_own_blocks` in
`backup`. They also check the comparison that makes a restore refuse. On real processes, logs of 16 and 128 blocks were
copied whole.
