# The feed's heartbeat, and its speed in Python

## Heartbeat

Proxies cut an idle stream. Release 0.1 promises one event on each line, so an empty line breaks a
reader that parses every line. Spaces before the next event are valid JSON, but a stream that ends while
idle would leave a last line of only spaces. So a client asks for the heartbeat.

## Decoding

200,000 events/s allow 5 us for each. CPU time per event on a synthetic page, on a busy shared machine:

| Decoder | us |
|---|---|
| pydantic | 12.5-16.4 |
| Without the amount's Python validator, which was the first suspect | 13.3-15.4 |
| Also without the garbage collector | 6.3-6.8 |
| msgspec structs (chosen) | 1.2-2.2 |

`position` and `iso20022` stay pydantic models, built on access, so they compare equal to those of other
replies. Reading 512,001 events from one replica and summing their amounts, in alternating runs:
44,000, 53,000 and 47,000/s before; 293,000, 226,000 and 286,000/s after.

A later check, with a reference on every event and on a host whose speed varied by 2x, gave only 123,000 to
195,000/s. Decoding took 4.3-4.7 us for each event of a page of 8,192, with 185 page faults per 1,000 events,
and 2.5 us in parts of 256 with none. Pages are now split first, and decoded in such parts:

| Reading 800,000 events, six alternating runs | Whole pages | Parts of 256 |
|---|---|---|
| Load average 40 to 60 on 32 cores | 131,000-144,000/s | 165,000-197,000/s |
| About 20 | 123,000-195,000/s | 180,000-234,000/s |

Eight more runs at about 18 gave 166,000 to 392,000/s; the median of those 14 is 211,000. Returning several
TLS records from each `recv` gained nothing that this noise shows, and was dropped.
