# Bug 208: a firing `ZledgerTamperAlarm` hid later alarms

**Found by** an independent test of the alert rules.

**How it showed.** After a permanent alarm the alert fired in every region for good. A later quarantine or alarm changed no
alert, and a silence covered it.

**Cause.** The rule aggregated by region alone.

**Fix.** One alert for each region, subject and kind, and for a quarantine also for each replica.

**Test.** "a permanent alarm hides no later alarm or quarantine" in `checks/monitoring/alerts.test.yml`.

**Cost.** The alert has new labels and a new summary. Operators reload the rules, and narrow their silences.
