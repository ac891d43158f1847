# Bug 99: the documents contradicted each other or the code

**Found by** a review of the promises. Each page now says what the code does. There is no test.

| Subject | Now |
|---|---|
| Receipts of a pacs.002 | It has them, and the SDK verifies them |
| A failed write or sync | The fault model says that this replica stops until its disk is repaired, as the deployment guide did |
| An alarm with withheld evidence | `zledger audit` reports it |
| Errors in the integration guide | After a 500, resend the same id. A later refusal does not resolve an unknown outcome |
| Closing an incident | It needs `reconcile --require-final` |
| Low disk space | The runbook names the refusal of the heaviest writers |
| `ZledgerReplicaLag` | It is for a replica that applies old seals; one that applies none is down |
| Openings and `backup verify` | A repeated opening is a new event. Only blocks up to the last signed head are compared |
| The independent checker | Its row links to the cases that it omits |
