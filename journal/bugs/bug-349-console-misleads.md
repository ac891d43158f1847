# Bug 349: the console said more than it knew

**Found by** a model tester in a browser.

| It showed | Cause | Now |
|---|---|---|
| "stale" on a healthy idle ledger | The limit of 10 s predates idle heads. Those are 16 s apart, and each has the other regions' heads of the round before | The limit is 40 s while every link is known to be connected |
| "There is no checkpoint yet" for `monitor` | The sampler dropped the 403 | "Not checked", with the refusal |
| A slow link was "not yet stable" | The notice had no round trip, and the table only the detour's | Both have the direct one |
| "Not found" while a region was down | One answering region sufficed | "Search incomplete" |
| An error as a new hold's proof | The API's 404 was shown as it is | A sentence that says to look it up again |

**Tests.** `checks/monitoring/outage.test.js` in Chromium, and the slow link in the console's `conditions`.

**Cost.** If checkpoints stop while all links work, conservation is marked stale 30 s later.
