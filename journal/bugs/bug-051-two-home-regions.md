# Bug 51: concurrent commands gave a bank two home regions

**Found by.** An independent test of the ISO 20022 gateway.

**Symptom.** After two `admin bank add` commands with different `--home`, one region paid a message
that another rejected.

**Cause.** Each command read all directories and then wrote to all regions at once, so each could
win somewhere.

**Fix.** A new bank is first added in the region whose name sorts first, even if `--region` omits
it. That chain orders the commands, and the loser stops. A region cannot enforce this, because it
accepts commands during an outage, so a program that uses the API must keep the same order.

**Test.** `iso20022::new_bank::concurrent_commands_give_a_bank_one_home_region`.

**Cost.** One more round trip.
