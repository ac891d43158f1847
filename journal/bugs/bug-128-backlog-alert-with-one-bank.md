# Bug 128: a bank was refused before the backlog alert fired

**Found by** an independent test of the alert rules.

**How it showed.** In an outage, the only sending bank got 429 for every transfer, and
`ZledgerBacklogCount` never fired.

**Cause.** The alert needed more than half of the outbox, and one bank may fill at most half.

**Fix.** It fires above a quarter, which is half of the smallest backlog that refuses a bank.

**Tests.** The threshold's examples in the console's `conditions`, and `alerts.test.yml`.

**Cost.** The page comes twice as early when many banks send.
