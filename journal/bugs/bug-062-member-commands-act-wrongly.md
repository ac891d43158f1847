# Bug 62: a resent leadership transfer acted again, and a replacement added nobody

**Found by** an independent test of the operator's tools. The third part came from reading the code.

**How it showed.** A resent `transfer_leadership`, or one that got 409, undid a later one.
`replace-replica` with another voter's URL removed a replica and exited with 0.

**Causes and fixes.**

1. The service acted on the request, whatever its result. It now passes only a settled command on, with
   its position. The node acts once per position, and only in the term that recorded it.
2. The command took any voter for its own learner, promoted by an interrupted run. The member sets cannot
   tell that from an earlier `add-replica`. So the promotion's id is now derived from both indexes, and a
   resend of it shows whether this replacement made the voter.
3. The commands read the leader and a learner's target height from any replica's status, the learner's
   included. They now use a replica that has just answered a linearizable read.

**Tests.** `storage_faults::members::resent_or_conflicting_command_does_not_move_the_leadership` and
`deployment_guide::procedures::replacement_survives_a_mistyped_url_and_a_corrected_address`. The third
part has no test of its own.

**Cost.** A mistyped URL records one rejected command. A replacement that an earlier release left between
its last two steps is finished with `remove-replica`. Another operator can resume one, because a resend is
not compared by its credential: `membership::another_operator_completes_a_replacement_that_failed_after_its_promotion`
passed without any change.
