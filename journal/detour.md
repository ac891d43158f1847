# Detours

## Problem

With only sg-fra cut, transfers between the two stayed held for the whole outage, although heads and
checkpoints already went through va. They should flow again within 10 s, with a finality p99 under 1.5 s.
The relay must not read or alter a payment, and its own traffic must not suffer.

## How the packets travel

Only the last option was built. The others were rejected by reasoning.

| Option | Why not, or why |
|---|---|
| Ranges in the router's signed envelopes | The relay reads them. Encrypting them needs a key exchange, nonces and replay protection of our own |
| A TLS stream inside the relay's lanes | Each hop repairs its own losses, which is faster. But a lossless relay needs end-to-end flow control, or it buffers a 48 MiB window per pair, and the backlog queues ahead of its own holds |
| One session whose socket switches paths | No new handshake. But the direct link then needs probes outside the session, with their own authentication, and every packet of a healthy link passes the switch |
| **A second QUIC session, as datagrams of the two direct ones** | It reuses the handshake, the proof of listed keys, the lanes and the congestion controller. The relay has no state, and may drop anything |

- **Size.** QUIC needs packets of 1,200 bytes, which do not fit a datagram of a session that is itself at
  1,200: before MTU discovery, after a suspected black hole, or on a tunnel. A frame is then split in two,
  for each hop separately, because the hops differ.
- **Two classes.** The detour's control connection travels on each hop's control connection, and its
  bulk connections on the bulk ones. Its probes therefore never wait behind its backlog.
- **Budget.** quinn sends datagrams ahead of streams, so frames are limited to half of a link. The rate
  comes from the hop's congestion window, not only from the configuration, which can be 50 times too high.

`cargo run -p zledger-wan --example measure_detour`, dev profile, one run each, on a 32-core machine with a
load average of 45 to 64. The hops have 250 and 150 ms, and 0.5% loss each.

| Second hop | Detour's backlog alone | With an equal backlog of the relay: detour; relay | Detour's probes, median and maximum |
|---|---|---|---|
| 1000 Mbit/s, 100 MB | 2.8 s | 2.8 s; 1.7 s | 410-411, 427 ms |
| 100 Mbit/s, 40 MB | 7.9 s | 8.0 s; 6.4 s | 410-421, 428 ms |
| 20 Mbit/s configured as 1000, 15 MB | 9.9 s | 14.7 s; 13.5 s | 412-431, 471 ms |

Nested congestion control was the expected weakness. It did not show: the last row carries 16 Mbit/s in
all, as a direct link of that rate does (`narrow-links.md`).

## One session at a time

The gateway verifies each session's heads and member sets, because the other end may be a rolled-back
leader. Two concurrent sessions would need that state twice. So the transport shows one: a detour if there
is one, and otherwise the direct session. A change of path is a reconnection, for which the channel
protocol and its model already give exactly-once, and neither changed.

The direct session stays open beside a detour, because its probes decide when the link has recovered. One
that began during the detour takes over without a handshake. One that the gateway has used is dialled
again, since its old messages would otherwise arrive in a new session.

## Who decides

The gateway does, so the simulator runs that code. The transport only follows a policy.

| Question | Choice | Reason |
|---|---|---|
| How is a relay found? | Probes through every third region, answered by the far end | One reply shows that all three leaders support and allow the detour, and names the replica to dial. Advertised round trips would show none of that |
| When? | Probing starts after 1 s of silence, and dialling after 2 s of replies | That fits inside the 3 s silence timeout. When all links return at once, the direct one connects first, so an ordinary drain takes no detour |
| Who ends it? | Neither end alone; each says in its probes whether it uses the detour | The ends' hold-downs differ after relapses |
| A relay that answers probes and drops the rest? | After 5 s it goes to the end of the order | Those probes are not authenticated end to end. The session's own are, and replace them |
| How are holds released? | The link stays `autonomous`, with a flush whose target is 2^64 - 1 | It needs no new mode or format, so it works before protocol version 2 is active, and 0.1.0 can continue from it |

## What was wrong

**A slow detour was no detour.** The design gave one up above `enter_rtt_ms`. The first benchmark ran at a
load average of 115, where the 400 ms path was apparently measured at over 500 ms: the detour began 26 s
after the link became autonomous, ended 2 s later, and holds grew 40 s old. A real route of 510 ms would
have held them for the whole outage, although a direct link of 700 ms is flushed every 30 s. A silent link
now keeps a slow detour, and is flushed over it by the same rule.

**The relay could already read a payment.** The destination's event for a proof was routed through the
third region in a signed envelope. It now takes only the session. At first it was still routed where the
detour was turned off, so that such proofs kept working in an outage. That showed a payment to the third
region exactly where an operator had forbidden it, so those proofs now wait. The simulator found the same
loss of proofs beside a region of 0.1.0, so the event was routed until the activation that adds detours.
That left every upgraded ledger with the disclosure by default, to keep a proof that no release had promised during an outage. It is now never routed,
and nor are the payments in the answer to an ISO 20022 lookup. A leader of 0.3 still routes its events.

**The simulator rarely reached a detour.** Its cuts were shorter than the start of one: 300 seeds had 38.
With a fault that cuts a link for 10 s more, they have 78.

**A slow drain is unexplained.** At a load average of 90, with one replica per region, a million holds took
44 s over the detour and 12 s directly. The guess was that frames, at half of a lowered window, never load a
link enough for its controller to raise the rate again. Allowing three quarters changed nothing, and was not
kept: with a second hop that recovers from 20 Mbit/s after 5 s (`--recovery-seconds`), 60 MB took 16.3 and
17.9 s before, and 16.3 and 16.9 s after. The controller's growth is per round, so it is slow at 400 ms.

## On the ledger

`scenarios/detour.toml` with 3 x 3 replicas and 1,000 transfers/s, dev profile, one run. The load average was
45 to 82 and the baseline's local p99 76 to 123 ms, so it says nothing about p99 ratios.

| Fault | Oldest hold in the first 10 s | Finality afterwards: median; p99 |
|---|---|---|
| Cut | 6.1 s | 524-544 ms; 1.9-2.3 s |
| One-way cut | 8.4 s | 542-560 ms; 2.1-2.3 s |
| Direct link at 700 ms | 4.3 s | 375-451 ms; 575-601 ms |

In the first two rows, local p99 was 240 to 430 ms, and the detour was at times measured as slow.

## Beside the fixes of direct sessions

- **Frames need version 4.** A leader of 0.3 ends its session at an unknown datagram, so a session of version 3 carries none.
  A region takes no detour until it has activated version 4, which reverses the table above: a leader of 0.3 that inherited the
  continuous flush would never complete it, and so never flush a slow link again.
- **Long attempts and the backoff** (`bug-220`, `bug-251`) apply to the direct link only. Attempts through a relay are short
  and are not counted as arrivals, or a working detour would slow the dialling that ends it. A detour whose round trip
  exceeds 3 s therefore does not connect, and such a detour is not usable in any case.
- **A detour's session ends when the peer's certificate expires** (`bug-127`), because both kinds share `Session::start`.
- **A detour counts as reaching the region** (`bug-033`). A follower's handshake can succeed on a link that carries no session,
  and each handover would interrupt local payments and the detour. The cost: a leader that alone has lost its route
  stays, and its region keeps the detour's latency until an operator moves the leadership.

## Calls over an autonomous link

The lookup of an ISO 20022 payment in other regions refused every `autonomous` link without a call, to save the timeout. A link with a detour
stays in that mode, so local payments were `PDNG` for a whole outage, beside transfers that settled. The lookup now refuses only a link without
any path: no probe reply and no detour. The other readers of the mode refuse no call. One shortens a report's wait for a checkpoint when every link
is autonomous, and the mirror defers its one-time rebuild, which no read needs.

## Flapping, lossy and narrow links

A process test on a loaded machine had a payment of 11.8 s beside a flapping or lossy link, against the limit of 10 s. The simulator showed a cause
that needs no load. One probe reply starts the hold-down, and no detour was dialled while the hold-down was about to end. It is cancelled only by
the silence timeout, so a link that answered just before each timeout never recovered and never got a detour, and its holds waited for the flush
at 30 s. A link that has been quiet for 1 s no longer counts as recovering.

The oldest hold's age in 60 s, the worst of five seeds, with 3 x 1 replicas, default thresholds and round trips of 160 ms directly and 376 ms over the relay.
The loss applied to messages and to both directions of a probe, in a temporary patch of the simulator, which otherwise has one loss rate for all links.

| Direct link | Before | After |
|---|---|---|
| Cut | 4.4 s | 4.4 s |
| Down 2.0 s, up 0.7 s | 2.1 s | 2.1 s |
| Down 2.8 s, up 0.7 s | 31.3 s | 2.8 s |
| Down 3.1 s, up 0.7 s | 11.4 s | 5.9 s |
| Down 3.3 s, up 1.5 s | 8.6 s | 6.6 s |
| Down 3.5 s, up 0.7 s | 7.8 s | 6.4 s |
| Down 4 or 6 s, up 0.7 s | 4.4 s | 4.4 s |
| Loss of 30%; 50% | 1.6 s; 3.0 s | 1.6 s; 3.0 s |
| Loss of 60%; 75% | 4.3 s; 6.0 s | 5.7 s; 6.5 s |

A link that answers one probe in 3 s stays `connected`. The simulator repeats a lost message after one round trip, whereas QUIC backs off
exponentially, so the last two rows are lower bounds.

## Narrow links

At 1 Mbit/s a backlog grew beside an idle detour. Probes do not queue behind holds, so the round trip stayed low and the link `connected`.

| Signal | Why not, or why |
|---|---|
| The backlog's age | Every drain has an old backlog, and a detour has at most 45% of a link's rate |
| The receiver waits for holds that a head announces | The sender may withhold them, for its mode or its pacer |
| A rate under a tenth of the configured one | That is 100 Mbit/s by default, which a drain on an overloaded host can miss |
| **The sender's ranges stay unreported for 1 s, and under 1 MB/s is reported in 2 s** | The cursor counts received ranges, not applied ones, so only the path is timed. It needs no new message |

The link's mode does not change: without a relay, an autonomous link would delay holds by 30 s. An idle link shows no rate, and padding on the
direct session would need a new kind of message, so the holds return by trial: after 1, 4 and then every 16 minutes. A detour that is narrow too is left after 6 s, and taken again if the
direct link then has under half of its rate. Comparing with the rate that started the trial was wrong: that was usually 0, because the transport was still
flooding the link, so a drain would have kept a detour with half of the rate.

3 x 1 replicas, 12,000 transfers/s in each region of which 80% cross, round trips of 180 ms directly and 400 ms over the relay, 0.5% loss, dev profile,
at a load average of 70 to 130. The figures are the finality p99 of the two ends:

| Link | First 12 s | Next 40 s | The 30 s with the return |
|---|---|---|---|
| Cut, one run | 5.6-5.7 s | 3.2-3.4 s | |
| 1 Mbit/s, two runs | 6.4-7.1 s | 2.4-3.7 s | 8.6-10.3 s |
| The same, with periods of 0.3 s after a return, one run at a load of 55 | 5.9-6.4 s | 2.1-2.2 s | 6.7-7.2 s |

A return costs more than the first switch, because the direct session is dialled again on the narrow link, which took 2.1 s. Dialling it during the
detour would save that, and was not built. The middle column misses the target of 1.5 s with either fault; its cause was not traced.

At first the detour needed a round trip under `enter_rtt_ms`. Two runs at a load of 130, with a local p99 of up to 2 s, then had payments of 21 to 61 s. Their logs
were not kept; the guess is that the detour counted as slow. Any round trip is now accepted, and that load was not repeated.

## One end activated

Seed 12007353 at 5c44d971 never completed a proof. Its link was cut while the destination had activated version 4 and the source had not. The
destination no longer routed its event, and the source took no detour, so the proof lacked the credit for the whole outage, although it has it before
and after the activation. The event is now routed until the latest checkpoint has a version-4 head of the other end. A ledger that began at version 4
never routes it. Replying by the path of the call was rejected: a call carries no payment and is always routed, so it shows nothing about its sender.
That routing was later removed with the rest, as a disclosure. The simulator now requires the event only over a link or a detour, and the script that none arrives otherwise.
