# Mirrors flooded a narrow link

**Found by.** An independent test of cross-region faults.

**How it showed.** At 1 Mbit/s, 2.3 MB of account changes had not arrived after 140 s and 12 MB of
traffic, and remote reads stayed at one checkpoint.

**Cause.** A pull was repeated every second and each copy was answered in full, although a reply took
longer than that. Two siblings:

- A scan repeated its whole window whenever one chunk took over 2 s: 21.5 MB instead of 4.2 MB in the
  simulation.
- Pushes had no flow control, and queued without bound ahead of heads and global consensus.

**Fix.** A lane delivers in order, so the reply to a small probe shows that everything before it has
arrived or is lost. A pull or a scan chunk is repeated only after such a reply, and pushes are limited
to 128 KiB beyond the last one. A probe is a pull that has no answer, so earlier releases reply to it.

Exponential backoff was not built. It still sends several copies of each slow reply, and a timeout
that has grown during an outage delays the recovery.

**Tests.** `narrow_links::*` in the mirror's simulation. Each failed with the probes disabled.

**Cost.** Up to ten probes a second per lane while something is outstanding. Changes beyond the push
window are pulled, which takes one more round trip.
