# Tables of a replay, open holds and floors

## Problem

A regulator could verify an export but not read it. In an outage, a bank could not list the money that waits for it, holds could take all
of an account's money, and no guide described prefunding. Only the chosen options were built; the others were rejected by reasoning.

## Options

| Question | Choice | Rejected |
|---|---|---|
| When are the tables written? | In further passes, after every check. Each must end at the checkpoint's head | In the replay: the checkpoint is known only at its end, and a resumed replay would have to authenticate half-written tables |
| Which checkpoint by default? | The last whose heads the replay has all recomputed | The last one, whose heads can be beyond another region's export |
| One status for a transfer? | The source's `status` and the destination's `decision` | One column: the rows would not add up to `held` and `available` while a release is on its way |
| How are open holds listed? | A filter `holds` on the listing of transfers, which starts at the segment of the oldest open hold | `status=held`: a destination reports its refusals as `held` too, so a union of regions would repeat them. An index of its own, which every hold would pay for |
| Where is the floor? | A variant of the boxed reference, which details can wrap | A field, which enlarges every transfer. A wrapper of the request would hide the floor from the receiver, but every match on `Request::Transfer` would have to unwrap it |
| Its rejection? | `insufficient_funds` | A new reason, which every client would have to learn |
| In a rebuild? | The floor is ignored, like a freeze | Enforcing it: the lost credits that met it are not repeated, so an accepted hold would be rejected |

## Figures

One run each, with the development profile, at the lowest priority on a loaded machine, for 200,000 holds between two regions of one replica.

| Operation | Time |
|---|---|
| `transfer holds --json`, all open | 2.8 s |
| The same after the drain | 0.04 s |
| `audit replay` | 1.4 s |
| With both tables, 29 MB | 2.9 s |

## Found on the way

`audit verify-receipt` did not compare a reply's `details` with its receipt. `test-vectors/variants.json` lacked the variants of details, and
the Rust client's example did not compile. The independent checker could not decode a floor behind details, nor the vectors with concealed ones.

## Checks

The three new process tests passed 20 times each. The fixed seeds, the Go verifier, the Python SDK's tests and one run of the independent checker
(3 x 3 replicas) pass. Of the seeds 13700000 to 13700199, all but one passed. Seed 13700108 timed out, because the simulated operator never accepted
what a [second recovery](epochs.md#a-second-recovery-before-the-absent-hosts-have-caught-up) demands. With that fix of the simulator as the only change, it passes.

## Not done

- The cost of the floor's check on a plain local transfer is unmeasured. It is one test of the reference's pointer.
- The independent checker does not read the tables. No test has the auditor replay a
  rebuild that repeats a hold below its floor.
- One old open hold makes the listing read all of the bank's later transfers, in bounded pages.
- The receiver can read the floor. ISO 20022 payments, returns and imports have none.
- A replacement that names the held payment, so that the destination credits only one of them, would make rerouting safe after `too_late` too.
