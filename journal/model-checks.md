# Model checks

## Problem

The simulator samples schedules. The channel protocol and the global consensus rest on a few rules
about what survives a regional leader change, and a violation needs about 20 specific steps. The
rejoin rule has its own model; see `rejoin.md`.

## Design

The models are abstract. `Gateway` and `Ledger` hold hash trees, timers and a raft-rs instance, so
their states neither hash nor stay few, and omitting a rule would need a switch in production code.
The cost is that nothing ties a model to the code; the simulator and the gateway's tests cover the
code.

- **Channel**: both streams with their epochs and cursors, and a budget of faults: loss, duplication,
  reordering, a delayed status, and a leader change at either end that keeps or drops its proposals.
  The destination decides freely at each delivery, so a repeated decision can differ. Heads, windows
  and signatures are omitted.
- **Global consensus**: three regions, where a write is durable only through the regional log. A deposed
  gateway keeps running, and may still be the global leader. Each leader appends one entry. Pre-votes
  are omitted. One region can be restored once to any state that it had stored; restores of several
  regions are covered only by the gateway's tests.

**Progress is checked as an invariant**: from every reachable state, a fair schedule without faults
must end every hold. Stateright's `eventually` is unsound on graphs with cycles, which repeated
statuses create.

## Results

No property fails. Times are for the test profile and two threads, under a load average of 70 or more.

| Model | Bounds | States | Time | Runs by default |
|---|---|---|---|---|
| Channel | 2 holds, 1 fault | 70,455 | | Yes |
| Channel | 3 holds, 1 fault | 1,134,824 | 42 s with the next | No |
| Channel | 2 holds, 2 faults | 1,925,686 | | No |
| Global | 2 candidates, up to terms 1 and 2; 1 leader change | 447,562 | 13 s | Yes |
| Global | 3 candidates, up to terms 2, 1 and 2; 1 restore | 729,536 | | Yes |
| Global | 2 candidates, both up to term 2; 1 leader change | 956,310 | 26 s | No |
| Global | 1 candidate region, up to term 2; 2 leader changes | 2,864,956 | 101 s | No |

| Variant | Violation |
|---|---|
| Deliveries ignore the cursor | A hold is decided twice |
| The source refunds on a timer | Refunded and credited |
| An outcome is sent before it commits | The source's ending differs from the decision |
| No position message | The last lost range strands its hold |
| No epoch change at a gap | A lost range is never resent |
| A new receiver keeps the old volatile cursor | A dropped proposal is never resent |
| A vote, an acknowledgement or the leader's own count precedes the regional commit (3 variants) | Conflicting checkpoints |
| A deposed gateway's writes are accepted | Conflicting checkpoints |
| A new gateway starts before the old term's last write | Conflicting checkpoints |
| The recorded commit index exceeds the durable index | A replaced entry becomes a checkpoint |
| A restored region votes at once, acknowledges at once, or stops abstaining at any checkpoint (3 variants) | Conflicting checkpoints |

The counterexamples have 8 to 13 steps for the channel, and 19 or more for the global consensus. The
checker also reaches a state in which a deposed gateway commits an entry that its own region never
stored. That is safe, because the other two regions hold it.

## What failed

- **Statuses as ordinary messages** gave 781,828 states with one fault, and two faults did not finish
  in 80 s. Delivering the present cursor, with a delayed status as a fault, gave 70,455.
- **A variant in which a new receiver reuses its predecessor's epoch** was expected to strand a hold.
  By inspection it cannot: the position message reveals the gap, and the epoch then changes. It was
  removed after its search did not finish.
- **Two candidates with two leader changes** did not finish in 150 s, and remains unchecked.
