# Bug notes

## Restores, backups and rollbacks

- [A repeated restore lost settled transfers](bug-001-repeated-restore.md)
- [A restore dropped the blocks of a log with one flipped bit](bug-002-restore-with-flipped-bit.md)
- [`backup check` cleared a running region](bug-003-check-of-running-region.md)
- [The freeze that must precede `resume-local-writes` was refused](bug-004-freeze-after-rollback.md)
- [A second rollback did not stop writes](bug-005-second-rollback.md)
- [Bug 6: old disks won an election once the wait for voters expired](bug-006-voter-wait-timeout.md)
- [Bug 7: a disk that was restored with its marker counted as current](bug-007-disk-restored-with-marker.md)
- [Bug 8: a rollback of every disk of a cut-off region goes unnoticed (cannot be fixed)](bug-008-cut-off-region-rolled-back.md)
- [A restored region never became ready](bug-073-restored-region-not-ready.md)
- [A restore revoked a credential and omitted its successor](bug-074-restore-omitted-successor.md)
- [`create --from-disk` wrote to the surviving disk](bug-089-backup-wrote-to-source-disk.md)
- [`backup create` refused its own directory](bug-090-backup-directory-refused.md)
- [A host that a restore left out voted for the loss of its blocks](bug-103-host-left-out-of-restore.md)
- [Bug 104: disks from before a region's growth formed a region of their own](bug-104-old-disks-from-before-growth.md)
- [A backup that took an hour to verify could never be restored](bug-105-verification-outlasted-clearance.md)
- [One restored host stopped a region whose other disks were current](bug-107-abandoned-restore.md)
- [An incremental backup passed over a damaged file](bug-109-incremental-backup-over-damage.md)
- [A restore took a zeroed log end for a short log](bug-159-restore-from-zeroed-log-end.md)
- [A restore revived the credentials that `record-initial` had ended](bug-163-restore-lost-initial-record.md)
- [Inactive credentials locked out a recovery operator](bug-165-recovery-operator-pool.md)
- [Bug 184: a restored region accused an honest peer, and split the checkpoints](bug-184-restored-region-accused-a-peer.md)
- [Bug 197: `backup check` ignored a final head by which another region had ended holds](bug-197-backup-check-ignored-final-head.md)
- [Bug 204: `backup check` preferred a chain that no operator had selected](bug-204-backup-check-preferred-unselected-chain.md)
- [Bug 219: a host that a second restore had given up became the leader](bug-219-given-up-host-elected.md)
- [Bug 222: an unattested leader skipped the wait for the other regions](bug-222-unattested-leader-skipped-the-wait.md)
- [Bug 237: two restores with one clearance reused their terms](bug-237-repeated-restore-reused-terms.md)
- [Bug 238: a host that missed a restore kept the lost member sets](bug-238-late-host-kept-lost-member-sets.md)
- [Bug 250: a backup from a disk left out blocks around an unreadable sector](bug-250-backup-from-unreadable-sector.md)
- [Bug 253: given-up hosts that were a majority of a lost member set elected a leader](bug-253-given-up-majority-of-a-lost-member-set.md)
- [Bug 254: a paused leader continues its term with a falsely attested disk](bug-254-paused-leader-counts-an-attested-disk.md)
- [Bug 258: a restore took a running host to be down](bug-258-running-host-counted-as-down.md)
- [Bug 259: a restore took a starting replica to be stopped](bug-259-starting-added-replica-counted-as-stopped.md)
- [Bug 260: a given-up host replaced the first commit after a second restore](bug-260-first-commit-after-a-second-restore.md)
- [Bug 261: `backup create` stored another region's log](bug-261-backup-of-another-region.md)
- [Bug 262: one file that could not be opened made a backup from a disk copy nothing](bug-262-unreadable-inode-blocked-a-backup.md)
- [Bug 272: a withdrawn attestation left a replacement disk unverified instead of behind](bug-272-withdrawn-attestation-left-a-commit-index.md)
- [A backup stored a rewritten block](bug-277-backup-stored-a-rewritten-block.md)
- [The alerts used the quorum size of a removed host](bug-280-quorum-size-of-a-removed-host.md)
- [Bug 283: an upgraded, attested disk elected a replica of release 0.2.0](bug-283-attested-disk-elects-an-earlier-release.md)

## Storage

- [A stale or foreign file hid settled transfers](bug-009-foreign-derived-files.md)
- [A large resend was paid again from a rewritten log](bug-010-batch-resend-after-rewritten-block.md)
- [An id index ahead of the log ignored new transfers](bug-011-index-ahead-of-the-log.md)
- [A truncated or zeroed segment passed as a short log](bug-012-shortened-segment.md)
- [A disk of an earlier cluster won an election](bug-013-disk-of-earlier-cluster.md)
- [A replica took over an unformatted directory](bug-014-unformatted-directory.md)
- [A log repair waited for entries that its peers had](bug-075-repair-waits-for-intact-entries.md)
- [A removed file ended the process, and an unreadable one was never repaired](bug-077-removed-and-unreadable-files.md)
- [A replica that restarted often never advanced its scrub](bug-110-scrub-with-frequent-restarts.md)
- [A replica served balances from an edited snapshot](bug-111-edited-snapshot-balances.md)
- [An edited derived file turned a refund into a settlement](bug-112-edited-resolution.md)
- [Bug 113: `--format new` on a grown region's first hosts started a second ledger](bug-113-format-new-in-grown-region.md)
- [Bug 132: release 0.2.0 could not read a new summary](bug-132-summary-unreadable-by-previous-release.md)
- [A foreign activity index gave wrong statements](bug-160-foreign-activity-index.md)
- [A log without its first block was repaired from another cluster](bug-176-repair-from-another-cluster.md)
- [An old damaged directory forced `--accept-rollback`](bug-177-old-damaged-directory.md)
- [A power cut that destroys a physical sector damages acknowledged entries](bug-198-torn-physical-sector.md)
- [Bug 241: a return to release 0.1 or 0.2 reported disk damage](bug-241-return-to-earlier-release-reported-damage.md)
- [Bug 249: an unreadable sector of a small file stopped the replica for good](bug-249-unreadable-file-overwritten-in-place.md)
- [Bug 252: enlarging a segment copies its whole stream into the slots](bug-252-slots-hold-the-whole-stream.md)
- [Bug 271: after transient read errors, the repair removed an intact log](bug-271-read-errors-erased-the-log.md)
- [The outbox's hole ended inside a sector](bug-279-hole-ended-inside-a-sector.md)
- [Bug 289: two threads raced to create the quarantine marker](bug-289-concurrent-quarantine-markers.md)

## ISO 20022

- [Bug 15: a flagged resend with other ids was paid again](bug-015-flagged-resend-with-other-ids.md)
- [Bug 16: a flagged resend was paid while its original was in flight](bug-016-resend-concurrent-with-original.md)
- [Bug 17: a message resent without its rejected payment paid the next one again](bug-017-resend-without-rejected-payment.md)
- [Bug 18: one UETR was paid again from another region](bug-018-uetr-paid-in-two-regions.md)
- [Bug 19: `ACSC` for a payment that was not paid](bug-019-settled-but-unpaid.md)
- [Bug 20: `RJCT` for a payment that was paid](bug-020-rejected-but-paid.md)
- [Bug 47: a pacs.028 was answered about another payment](bug-047-query-about-another-payment.md)
- [Bug 48: a pacs.028 said `AG09` about a settled payment](bug-048-query-denies-settled-payment.md)
- [Bug 50: a time limit in another zone was 24 hours off](bug-050-time-outside-settlement-date.md)
- [Bug 51: concurrent commands gave a bank two home regions](bug-051-two-home-regions.md)
- [Bug 85: a rejection used up the id of the right message](bug-085-rejection-uses-up-id.md)
- [Bug 86: a quoted amount failed a whole pacs.028, and a resend got 503](bug-086-one-item-fails-whole-message.md)
- [Bug 100: `iso20022 submit` ignored `--bank`](bug-100-submit-ignores-bank-option.md)
- [Bug 101: today's date without an offset was `DT04` east of UTC](bug-101-local-date-without-offset.md)
- [Bug 133: distinct payments were rejected after a flagged one](bug-133-distinct-payment-after-flagged-payment.md)
- [Bug 134: a bounded search missed an overtaking resend](bug-134-bounded-search-for-overtaking-resend.md)
- [Bug 135: an original was paid after a resend that replaced its id](bug-135-overtaken-original-with-replaced-id.md)
- [Bug 136: two copies in one message were both paid](bug-136-duplicate-within-one-message.md)
- [Bug 137: a concurrent resend was paid under a leader of an earlier release](bug-137-concurrent-resend-under-earlier-leader.md)
- [Bug 138: an edited payment at another index was paid again](bug-138-edited-payment-at-another-index.md)
- [Bug 139: equal payments got each other's status](bug-139-status-of-an-equal-payment.md)
- [Bug 140: a payment was `AM05`, and paid later](bug-140-unrecorded-rejection-paid-later.md)
- [Bug 141: a concurrent reordered resend was `AM05` although it was paid](bug-141-stale-resolution-reported-as-conflict.md)
- [Bug 142: a resend in version 08 was `AM05`](bug-142-later-schema-changes.md)
- [Bug 143: a query about a paid payment was `RJCT`](bug-143-query-prefers-rejected-copy.md)
- [Bug 144: a query missed the later payments of a message](bug-144-query-misses-later-payments.md)
- [Bug 145: an incomplete query with a placeholder was `AG09`](bug-145-placeholder-completes-query.md)
- [Bug 146: a false `TM01` for times with two offsets](bug-146-time-limits-with-two-offsets.md)
- [Bug 147: a camt.053 had a future `CreDtTm`](bug-147-future-creation-time.md)
- [A JSON transfer answered a query with another payment's ids](bug-170-query-about-json-transfer.md)
- [A saved pacs.002 verified with another message type or a placeholder](bug-171-saved-report-with-other-type.md)
- [A leader of 0.2.0 could not replace crashed mirror holders](bug-172-holders-under-earlier-leader.md)
- [Bug 178: a flagged resend with a renewed date or an added `EndToEndId` was paid again](bug-178-flagged-resend-with-other-date-or-reference.md)
- [Bug 179: before version 3, an original was paid after its flagged resend](bug-179-flagged-resend-before-version-3.md)
- [Bug 180: a query by `MsgId` denied a payment, or answered about another](bug-180-query-by-message-id.md)
- [The Python SDK never learned the outcome of some paid messages](bug-181-sdk-message-that-only-the-ledger-parses.md)
- [A flagged resend was paid when a connected region did not answer](bug-183-flagged-resend-without-an-answer.md)
- [Bug 201: recurring payrolls stopped settling after the upgrade](bug-201-payroll-after-upgrade.md)
- [Bug 202: valid queries and repetitions of earlier releases became `PDNG` `NARR`](bug-202-earlier-traffic-withheld.md)
- [Bug 203: a final `AM05` was paid under a renewed `InstrId`](bug-203-rejection-with-renewed-instruction-id.md)
- [Bug 223: a payment of release 0.1 was paid again by a resend without its UETR](bug-223-resend-without-uetr-of-summary.md)
- [Bug 224: a resend that renumbered `InstrId` was paid again](bug-224-renumbered-instruction-id.md)
- [Bug 239: concurrent payments without ids timed out after an upgrade](bug-239-payments-without-ids-time-out-after-upgrade.md)
- [Bug 255: payments with a common EndToEndId stay slow at version 3 (open)](bug-255-common-end-to-end-ids-slow-at-version-3.md)
- [Bug 256: at version 1, a payroll with only TxIds starves behind single payments (partly fixed)](bug-256-payroll-starves-at-version-1.md)

## CSV import

- [A label in another spelling paid every row again](bug-021-import-label-spelling.md)
- [A malformed cell was paid as another amount](bug-022-import-malformed-cells.md)
- [A file that was saved again was paid again](bug-023-import-resaved-rows.md)
- [Concurrent, retried and killed imports paid twice](bug-024-import-ordering.md)
- [An import stopped at a rate limit](bug-083-import-at-rate-limit.md)
- [A dry run called an expired deadline valid](bug-084-dry-run-expired-deadline.md)
- [Bug 121: `--resume` paid an appended, respelled row again](bug-121-appended-respelled-row.md)
- [Bug 122: rows with another delimiter were skipped as a title](bug-122-rows-with-another-delimiter.md)
- [A revoked import that still ran paid a row again](bug-149-import-revoked-while-running.md)
- [A file was paid again after its `--encoding` was corrected](bug-150-import-corrected-encoding.md)
- [A label with special casing or an unlisted invisible character paid again](bug-151-import-label-folding.md)
- [A split amount with an annotation was paid as another amount](bug-152-import-annotated-split-amount.md)
- [Import markers used up the rejection limit](bug-154-import-markers-rejection-limit.md)
- [An unfinished import was refused after 16 other imports](bug-155-import-reservation-window.md)
- [A file was paid again after its characters were transliterated](bug-182-import-best-fit-characters.md)
- [Bug 225: rows were paid again after a spreadsheet had saved their file](bug-225-import-after-spreadsheet.md)
- [Bug 267: `--resume` refused a new file with recurring accounts and amounts](bug-267-import-resume-of-a-new-file.md)
- [Bug 268: an unchanged file paid a row that its changed copy had paid](bug-268-import-original-after-its-copy.md)
- [Bug 269: `--resume` missed the first run of an import that had continued by itself](bug-269-import-first-run-of-a-continued-import.md)
- [Bug 284: `--resume` paid a file again after a spreadsheet had converted its references](bug-284-import-resume-of-converted-references.md)
- [Bug 285: new files with consecutive references of 16 digits were refused](bug-285-import-consecutive-long-references.md)
- [Bug 286: `Mar 2027` was paid again as the Finnish `maalis.27`](bug-286-import-translated-march.md)
- [Bug 287: an unchanged file paid a row that a labelled import had paid in another notation](bug-287-import-original-after-labeled-copy.md)
- [Bug 288: one unrounded row made a rounded copy pay a whole file again](bug-288-unrounded-row-hid-a-rounded-copy.md)

## HTTP API, limits and clients

- [A closed pipe aborted a command between its writes](bug-025-closed-standard-error.md)
- [A settled write was reported as refused](bug-026-refusal-after-unknown-outcome.md)
- [Saved receipts were destroyed](bug-027-destroyed-receipts.md)
- [One bank could exhaust a replica's memory](bug-030-uncounted-request-memory.md)
- [Idle connections ended a replica with few file descriptors](bug-031-idle-connections-take-descriptors.md)
- [Clients failed while only a minority was down](bug-036-client-failover.md)
- [The SDK reported an unknown outcome on every resend](bug-058-sdk-permanent-unknown-outcome.md)
- [The SDK saved no member set after a key rotation](bug-059-sdk-member-sets.md)
- [A delayed unfreeze undid a later freeze](bug-061-delayed-unfreeze.md)
- [One slow lookup took a whole pool, and an unread last chunk never timed out](bug-080-one-lookup-takes-the-pool.md)
- [Limits were checked against stale state](bug-082-limits-on-stale-state.md)
- [A failed batch item violated the OpenAPI description](bug-087-failed-batch-item-schema.md)
- [Bug 87: the account `sg:0:0` violated `/openapi.json`](bug-087-null-account-against-openapi.md)
- [`audit export` failed with many regions and currencies](bug-093-page-exceeded-reply-limit.md)
- [An import never completed under a small outbox](bug-115-batch-larger-than-outbox-share.md)
- [Bug 123: commands failed at a round trip above 400 ms](bug-123-commands-at-high-round-trip.md)
- [Bug 124: the SDK reported a settled message in a legacy encoding as unknown](bug-124-sdk-legacy-encoding.md)
- [The block cache did not count the size of recorded heads](bug-126-block-cache-with-many-currencies.md)
- [A full batch timed out at the minimum bandwidth](bug-156-body-timeout-on-slow-link.md)
- [Concurrent reads timed out on a slow link](bug-157-concurrent-reads-on-slow-link.md)
- [A distant minority cost more than half of the timeout](bug-158-hedge-handshakes.md)
- [Bug 228: clients rejected settled writes for good after a rollback had lost a member change](bug-228-clients-after-lost-member-change.md)
- [Bug 266: a change of leader erased the banks' usage on the followers](bug-266-leader-change-erased-limit-usage.md)

## Feeds, statements and reconciliation

- [Feeds and statements served a rewritten block](bug-046-feed-from-rewritten-block.md)
- [Bug 49: an interim camt.053 had entries after its own end](bug-049-interim-statement-end.md)
- [Bug 52: an upgrade changed closed statements](bug-052-closed-statement-after-upgrade.md)
- [A time reset changed a closed statement, and kept its camt.053 id](bug-057-closed-statement-after-time-reset.md)
- [A truncated feed cursor repeated events](bug-060-truncated-feed-cursor.md)
- [A cursor of a lost block was accepted after a restore](bug-106-feed-cursor-of-a-lost-block.md)
- [Bug 114: an interim and a closed camt.053 had one id](bug-114-interim-and-closed-statement-id.md)
- [`reconcile --region --require-final` ignored incoming holds](bug-118-final-with-incoming-holds.md)
- [The truncated cursor of an empty page repeated events](bug-153-empty-feed-page-cursor.md)
- [Bug 226: the camt.053 command failed against release 0.1](bug-226-camt053-against-release-0-1.md)

## Ledger time

- [Bug 37: the holds of an outage had the time of their parcel's first hold](bug-037-misdated-holds.md)
- [Two successive minorities moved ledger time](bug-053-successive-minorities.md)
- [A region that restarted with its clocks ahead decided payments by them](bug-054-restart-with-clocks-ahead.md)
- [A region followed a majority of wrong clocks unless two regions outvoted it](bug-055-majority-of-clocks-ahead.md)
- [Transfers settled after their deadline while ledger time was paused](bug-056-deadline-while-time-is-paused.md)
- [Bug 125: a deadline of "never" differed from its receipt](bug-125-last-deadline.md)
- [A stopped region waited for clock samples after each restart](bug-162-stopped-region-awaited-clocks.md)
- [Bug 166: a connected region followed its drifting clocks](bug-166-drift-beside-one-region.md)
- [Bug 167: a region adopted contradicted clocks during a later outage](bug-167-contradiction-expired.md)
- [Bug 191: a transfer was booked before it was sent](bug-191-transfer-backdated-after-restart.md)
- [Bug 192: a region that restarted with its clocks behind settled expired transfers](bug-192-restart-with-clocks-behind.md)
- [Bug 193: a region whose channels were all stopped never confirmed a correction of its clocks](bug-193-correction-without-peers.md)
- [Bug 194: a restart forgot that the clocks were contradicted](bug-194-contradiction-forgotten.md)
- [Bug 211: a returning replica's old time record made a correct region late](bug-211-outdated-time-record.md)
- [Bug 212: clocks behind the stored time were accepted after a restart](bug-212-clocks-behind-stored-time.md)
- [Bug 213: a time reset left a cut-off region refusing every deadline](bug-213-reset-left-contradiction.md)
- [Bug 214: one wrong region moved the booking times of a region that had rebooted](bug-214-wrong-peer-after-reboot.md)
- [Bug 229: samples from before a suspension confirmed a late time](bug-229-suspended-machine.md)
- [Bug 230: one wiped follower made its region follow a region that was behind](bug-230-witnessed-time-lost.md)
- [Bug 231: contradicted clocks still decided ages and limits](bug-231-contradicted-clocks-outside-blocks.md)
- [Bug 232: one wrong clock dated transfers before a region's pause](bug-232-booking-after-a-pause.md)
- [Bug 233: a paused ledger time in the future judged deadlines](bug-233-paused-time-in-the-future.md)
- [Bug 234: two regions that were wrong in turn confirmed a step](bug-234-successive-wrong-regions.md)
- [Bug 235: a bank's limit and a drain limit depended on wall clocks](bug-235-limits-and-wall-clocks.md)
- [Bug 243: a slow link confirmed a wrong step of the clocks](bug-243-slow-sample-confirmed-a-step.md)
- [Bug 265: a connected region kept returning to clocks that were ahead](bug-265-corrected-reference-taken-for-a-pause.md)
- [Bug 275: a time reset was acknowledged without effect](bug-275-time-reset-without-effect.md)
- [Bug 276: a cut-off region accepted clocks that its uptimes contradicted](bug-276-restart-ahead-of-the-uptime.md)

## Links, drains and leadership

- [Bug 33: a leader that could not serve stayed the leader](bug-033-leader-cannot-serve.md)
- [A blocked log stopped the leader's region](bug-034-blocked-log-pipe.md)
- [Bug 35: regions did not reconnect under leaders that were added during an outage](bug-035-added-leaders-never-connect.md)
- [Bug 67: local p99 in a drain exceeded twice its normal value](bug-067-drain-latency.md)
- [`status` and label checks ignored a longer `--timeout`](bug-164-probe-timeout.md)
- [Bug 220: no session began at a round trip above 3 s](bug-220-no-session-at-long-round-trip.md)
- [Bug 251: dial attempts saturated a narrow link](bug-251-dialling-saturated-narrow-link.md)
- [Bug 273: leader changes starved a slow drain](bug-273-slow-drain-starved-by-leader-changes.md)

## Checkpoints and mirrors

- [Other regions served a transfer that a restore had discarded](bug-038-lost-transfer-in-mirrors.md)
- [Bug 39: a region whose disks went back voted twice on one checkpoint](bug-039-second-global-vote.md)
- [Bug 40: a forking region made the other two publish different checkpoints](bug-040-diverged-checkpoints.md)
- [Remote reads were refused for a whole outage](bug-068-refused-remote-reads.md)
- [Mirrors flooded a narrow link](bug-078-mirror-floods-narrow-link.md)
- [Checkpoints stopped on slow links](bug-079-checkpoints-on-slow-links.md)
- [A remote read of an absent account had no checkpoint number](bug-088-remote-not-found-checkpoint.md)
- [A region did not catch up with large checkpoints](bug-173-catch-up-with-large-checkpoints.md)
- [Bug 195: remote reads between connected regions froze after leader changes](bug-195-pushes-lost-at-leader-change.md)
- [Bug 196: a leader whose mirror could not read stayed the leader](bug-196-stalled-mirror-or-calls.md)
- [Bug 215: remote reads froze behind a backlog that was not moving](bug-215-mirror-deferred-to-stalled-replay.md)
- [Bug 221: a flapping region froze the remote reads between the others](bug-221-flapping-region-froze-remote-reads.md)
- [Bug 236: live traffic hid a stalled replay](bug-236-live-traffic-hid-a-stalled-replay.md)
- [Bug 240: remote reads froze although a third region had the missed changes](bug-240-third-region-did-not-relay-its-mirror.md)
- [Bug 242: replaced disks made a cut-off region's accounts unreadable](bug-242-replaced-disks-unpinned-the-last-mirror.md)
- [Bug 264: an unreadable sector of a mirror's manifest stopped the replica for good](bug-264-unreadable-mirror-manifest.md)
- [Only the scrub counted a damaged mirror layer](bug-282-mirror-damage-not-counted.md)

## Alarms and stopped channels

- [A key rotation hid a rollback](bug-042-key-rotation-hid-rollback.md)
- [Bug 66: the holds of a stopped channel never ended](bug-066-holds-after-alarm.md)
- [An alarm about a peer stopped the scrub](bug-076-maintenance-after-alarm.md)
- [Bug 131: a wrong channel total stalled a third region's channels with no alarm](bug-131-wrong-total-without-alarm.md)
- [An alarm without evidence hid the auditor's own proof](bug-148-alarm-hid-evidence.md)
- [Bug 175: a destination reported a refusal as held after its stopped source had refunded it](bug-175-refusal-held-at-destination.md)
- [Bug 185: `reconcile` reported a violation once checkpoints omitted a stopped region](bug-185-violation-without-stopped-region.md)
- [Bug 187: a stopped region's member change split the honest regions' checkpoints](bug-187-member-change-in-a-stopped-region.md)
- [Bug 199: holds stayed open after a stopped region had lost a member set](bug-199-final-head-after-a-lost-member-set.md)
- [Bug 210: holds from a stopped region stayed open after its member sets had forked](bug-210-holds-from-forked-member-sets.md)
- [An omitted region hid the name of another region that was rolled back](bug-278-omitted-region-hid-a-rollback.md)

## Proofs and audits

- [`audit replay` trusted the saved state in an export](bug-041-replay-trusted-saved-state.md)
- [Verifiers accepted edited input](bug-043-edited-input-verified.md)
- [An isolated follower changed the verdicts of `reconcile` and `verify-receipt`](bug-044-missing-answer-taken-as-negative.md)
- [A damaged watch state gave an unsigned root, and accused an honest region](bug-045-damaged-watch-state.md)
- [Bug 65: a lookup showed "settled" beside a verified proof of "held"](bug-065-settled-beside-held-proof.md)
- [A bank's own proofs reveal other banks' amounts](bug-081-channel-sums-in-proofs.md)
- [One unreachable region stopped the check of all receipts](bug-116-one-region-blocked-all-receipts.md)
- [A failed extension made a complete export unusable](bug-117-failed-export-extension.md)
- [A replay that was killed during its clean-up blocked all later ones](bug-120-replay-killed-during-clean-up.md)
- [Bug 161: a restarting replica denied a covered transfer its proof](bug-161-proof-during-restart.md)
- [The verifiers refused documents of release 0.2.0](bug-169-archived-documents-refused.md)
- [`audit watch` called the replicas of a faulty region unreachable](bug-174-watch-named-a-wrong-cause.md)
- [Bug 200: the receipt of a refusal was verified as a refund](bug-200-refusal-verified-as-refund.md)
- [Bug 205: `audit watch` dropped the proof of a rollback while a replica was quarantined](bug-205-watch-beside-a-quarantine.md)
- [Bug 206: a permanent alarm hid later faults from `audit watch` and `audit replay`](bug-206-auditor-after-a-permanent-alarm.md)
- [Bug 207: a wrong URL or trust root accused an honest region](bug-207-wrong-url-accuses-a-region.md)
- [Bug 209: the Go verifier reported `held` behind a skipped hold](bug-209-go-verifier-behind-a-skipped-hold.md)
- [Bug 216: a lost key rotation of one region blocked `audit export` for all regions](bug-216-export-after-lost-key-rotation.md)
- [Bug 217: `audit replay` compared no regions once one region's blocks had failed](bug-217-replay-after-failed-blocks.md)
- [Bug 227: after a restore that lost a member change, the SDK overwrote the proof of the lost receipts](bug-227-lost-member-sets-of-saved-receipts.md)
- [Bug 244: a key of one region could vouch for a transfer of another](bug-244-receipt-of-another-region.md)
- [Bug 245: one region's lost receipt ended the check of all regions](bug-245-finding-ended-all-receipt-checks.md)
- [Bug 246: `replay` accused an honest region for a damaged or edited export](bug-246-replay-accused-without-a-signature.md)
- [Bug 247: `replay` accepted the omission of one region on evidence about another](bug-247-omission-with-evidence-about-another-region.md)
- [Bug 248: the SDK saved member sets before it had verified them](bug-248-unverified-member-sets-saved.md)
- [Bug 257: a failed extension destroyed the earlier export's proof of a rollback](bug-257-failed-extension-lost-the-proof-of-a-rollback.md)
- [Bug 263: the console showed conservation as green over a stale head](bug-263-conservation-over-an-unlisted-region.md)
- [Bug 274: a receipt by a lost key stopped the check of the others](bug-274-lost-key-stopped-the-receipt-check.md)

## Members, keys and administration

- [No replica could be added to a ledger that the guide had created](bug-028-enrollment-with-issued-operator.md)
- [A revoked credential locked out its replacement](bug-029-revoked-credential-fills-its-role.md)
- [An isolated replica gave prefetched pages to a revoked credential](bug-032-prefetched-pages-after-revocation.md)
- [Bug 62: a resent leadership transfer acted again, and a replacement added nobody](bug-062-member-commands-act-wrongly.md)
- [Bug 69: removed hosts raised an alarm about their honest region](bug-069-removed-hosts-start-again.md)
- [Bug 70: a member change stopped its region, or every region's checkpointed head](bug-070-pending-member-change.md)
- [Bug 71: a replica with a replaced signing key did not vote](bug-071-lost-key-does-not-vote.md)
- [Bug 72: `add-replica` stalled after a wrong address was corrected](bug-072-corrected-address-not-dialled.md)
- [Two documented administration commands failed](bug-091-repeated-set-link-and-operator-rotation.md)
- [`admin bank set` and `server --check` passed unusable settings](bug-092-unchecked-settings.md)
- [`status` reported a lost quorum to a revoked credential](bug-102-status-with-revoked-credential.md)
- [Bug 108: a kill during a key rotation left the retired key on the host](bug-108-key-left-in-temporary-file.md)
- [`reconcile` and `audit watch` were silent about replicas that they did not ask](bug-119-unlisted-replicas.md)
- [Bug 127: connections between replicas outlived their certificates](bug-127-connections-outlive-certificates.md)
- [Bug 168: two replicas with corrected addresses never connected](bug-168-two-corrected-addresses.md)
- [Added voters waited for ever for a running voter with an empty disk](bug-186-empty-disk-unheard-by-added-voters.md)
- [Bug 188: `add-replica` took another host for a resumed addition](bug-188-second-host-with-a-used-index.md)
- [Bug 189: a replica that had lost its disk and its key could not get a new key](bug-189-key-for-a-reinstalled-host.md)
- [Bug 190: a removal that a restore had given up stopped the channels](bug-190-announced-removal-that-was-lost.md)
- [systemd's start limit would stop a replica for good](bug-281-systemd-start-limit.md)

## Monitoring

- [Bug 63: commands trusted an isolated replica, and frozen remote reads raised no alert](bug-063-status-of-isolated-replica.md)
- [Bug 64: the console showed an old backlog as current](bug-064-console-backlog-of-old-replica.md)
- [Bug 94: the console's tables lost their scroll position at each refresh](bug-094-console-scroll-position.md)
- [Bug 128: a bank was refused before the backlog alert fired](bug-128-backlog-alert-with-one-bank.md)
- [Bug 129: a replica in a restart loop raised no alert](bug-129-replica-down-alert-in-restart-loop.md)
- [Bug 130: a page resolved and fired again at a leader change](bug-130-page-at-leader-change.md)
- [Bug 208: a firing `ZledgerTamperAlarm` hid later alarms](bug-208-tamper-alert-hides-later-alarms.md)
- [Bug 270: the backlog chart drew a lagging replica's count as current](bug-270-stale-backlog-in-the-chart.md)

## Tests, documents and other

- [Bug 95: the upgrade test failed with "Text file busy"](bug-095-text-file-busy.md)
- [Bug 96: checks were weakened after failing runs](bug-096-weakened-checks.md)
- [Bug 97: unexplained test failures](bug-097-unexplained-failures.md)
- [Bug 98: release 0.2.0 had no compatibility check, and checks could pass without running](bug-098-missing-compatibility-checks.md)
- [Bug 99: the documents contradicted each other or the code](bug-099-contradictory-documents.md)
- [Bug 218: two checks accepted more than they had before](bug-218-weakened-audit-checks.md)
- [Bug 290: open finds of the last independent tests](bug-290-open-finds-of-the-last-tests.md)

## Bugs of release 0.4.0, and of their fixes

- [An empty mount point counted as the archive](bug-301-archive-in-empty-mount-point.md)
- [An outage of the archive hid a restore](bug-302-restore-hidden-by-archive-outage.md)
- [A new destination was called complete](bug-303-incomplete-destination-called-complete.md)
- [Intact objects were called altered](bug-304-intact-objects-called-altered.md)
- [Bug 305: returns exceeded their original](bug-305-returns-exceed-original.md)
- [Bug 306: a return or a cancellation chose one of two payments](bug-306-ambiguous-transaction-id.md)
- [Bug 307: an account under its old element name was ignored](bug-307-renamed-account-element.md)
- [Bug 308: one UETR was paid in two connected regions](bug-308-one-uetr-in-two-regions.md)
- [Bug 309: the ledger did not know the `TxId` of its own statement](bug-309-substitute-transaction-id.md)
- [Bug 310: flagged resends were paid again](bug-310-missed-duplicate-flags.md)
- [Bug 311: a file that 0.3 imported after the first import by 0.4 was paid again](bug-311-earlier-release-imports-after-start-marker.md)
- [Bug 312: a readmission gave a settled transfer's outcome to a hold that was never committed](bug-312-uncommitted-block-in-readmission.md)
- [Bug 313: a second readmission accepted blocks that the first had given up](bug-313-backup-of-retired-epoch.md)
- [Bug 314: a recovery accepted the rebuild of a superseded request](bug-314-rebuild-of-superseded-request.md)
- [Bug 315: the retired chain was recovered after an approval](bug-315-recovery-of-retired-chain.md)
- [Bug 316: one host's superseded rebuild reversed the last verdict](bug-316-host-with-superseded-rebuild.md)
- [Bug 317: a majority of a lost member set paid a balance again](bug-317-lost-member-set-paid-again.md)
- [Bug 318: a cancelled hold was credited after a restore](bug-318-cancelled-hold-credited-after-restore.md)
- [Bugs 319 and 320: checkpoint numbers got two roots](bug-320-checkpoint-numbers-reused.md)
- [Bug 321: after a readmission, a labelled import paid its rebuilt rows again](bug-321-rebuilt-rows-paid-again.md)
- [Bug 322: a second verdict reversed the exceptions of the first](bug-322-second-verdict-reverses-first.md)
- [Bug 323: a readmission refunded an outage's backlog, and listed none of it](bug-323-unlisted-refunds-of-readmission.md)
- [Bug 324: a backup was extended with a rewritten chain](bug-324-backup-after-rewrite.md)
- [Bug 325: a running region was declared lost](bug-325-loss-declared-of-live-region.md)
- [Bug 326: a recovery's first block had commands in anyone's name](bug-326-recovery-records-commands-in-any-name.md)
- [Bug 327: details could be replaced by their digest, undetected](bug-327-details-replaced-by-their-digest.md)
- [Bug 328: four ways around the second approval](bug-328-ways-around-the-second-approval.md)
- [Bug 329: after a readmission, `--compare` ignored the banks' pins for good](bug-329-compared-pins-ignored-after-readmission.md)
- [Bug 330: an edited export hid a rollback, with status 0](bug-330-export-hid-a-rollback.md)
- [Bug 331: one treasury key redirected another bank's payments](bug-331-one-key-redirects-payments.md)
- [Bug 332: one operator approved a readmission in every region](bug-332-one-operator-approves-in-every-region.md)
- [Bug 333: the state file that watchers exchange showed another bank's amount](bug-333-watch-state-showed-sums.md)
- [Bug 334: clients accepted a retired key's receipts for up to a minute](bug-334-receipt-of-retired-key.md)
- [Bug 335: an edited proof printed lines of its own, or omitted its cancellation](bug-335-edited-proofs.md)
- [Bug 336: a page of a listing mixed two heights](bug-336-listing-of-two-heights.md)
- [Bug 337: a readmitted region's remote reads went backward](bug-337-remote-reads-went-backward.md)
- [Bug 338: the audit accused honest regions](bug-338-audit-accused-an-honest-region.md)
- [Bug 339: a query denied a settled payment, and an unpaid one was confirmed](bug-339-truncated-search-and-unknown-transaction-id.md)
- [Bug 340: a rebooted region booked transfers at a slow region's time](bug-340-booked-at-a-slow-regions-time.md)
- [Bug 341: `iso20022 submit` succeeded for a payment that never arrived](bug-341-exit-status-of-unknown-payment.md)
- [Bug 342: a dry run reported a paid file as an unpaid one](bug-342-dry-run-of-paid-file.md)
- [Bug 343: the two banks of a payment got different settlement times](bug-343-two-settlement-times.md)
- [Bug 344: a camt.053 was invalid, premature, or changed a text](bug-344-wrong-camt053.md)
- [Bug 345: the Python SDK reported successes as unknown outcomes](bug-345-python-successes-reported-as-unknown.md)
- [Bug 346: `reconcile` misnamed an outage, and a ledger without holds](bug-346-reconcile-misnames-its-result.md)
- [Bug 347: an audit from a state root misreported steps, and the audit trail an issuance](bug-347-steps-before-a-start-root.md)
- [Bug 348: a recovery demanded and recorded a loss that had not happened](bug-348-loss-recorded-without-cause.md)
- [Bug 349: the console said more than it knew](bug-349-console-misleads.md)
- [An outage of the archive ended replicas](bug-350-archive-outage-ends-replicas.md)
- [Bug 351: the refunds of holds with details filled every disk](bug-351-refunds-fill-the-disks.md)
- [Bug 352: one valid batch deposed a healthy leader](bug-352-large-batch-deposes-the-leader.md)
- [Large archived blocks could not be read](bug-353-large-archived-blocks-unreadable.md)
- [Bug 354: a Python client aborted every slow call for a leader that it could not use](bug-354-python-client-aborts-slow-calls.md)
- [Bug 355: an installing replica kept its region down after a power loss](bug-355-installation-blocked-election.md)
- [Bug 356: an empty statement took over a minute after a mass expiry](bug-356-statement-after-mass-expiry.md)
- [The release of an archived hold stopped every feed](bug-357-release-of-archived-hold-stops-feeds.md)
- [Reads of the archive stalled other requests](bug-358-archive-reads-stall-other-requests.md)
- [A working destination counted as down](bug-359-destination-wrongly-down.md)
- [A replacement waited for a second destination](bug-360-replacement-waits-for-second-destination.md)
- [A full store reset its own alert](bug-361-full-store-resets-alert.md)
- [S3 error codes were ignored](bug-362-s3-error-codes-ignored.md)
- [Bug 363: an upgraded ledger withheld new payments](bug-363-outage-stopped-local-payments.md)
- [Bug 364: only the first address of a DNS name was dialled](bug-364-first-address-of-a-name.md)
- [Bug 365: a replica exited after read errors, and aborted on a large setting](bug-365-read-errors-and-large-settings.md)
- [Bug 366: replacing replicas one at a time in an outage removed the last mirror](bug-366-replacement-before-the-copy.md)
- [Bug 367: two backups failed only after the irreversible approval](bug-367-refusal-after-approval.md)
- [Bug 368: a region could not return after a key rotation that its backup lacked](bug-368-key-rotation-after-backup.md)
- [Bug 369: a restored region needed a replica that it had removed](bug-369-restore-after-member-change-in-outage.md)
- [Bug 370: `audit export --from-state` failed while a minority hung](bug-370-state-export-waited-for-a-minority.md)
- [Bug 374: holds expired late behind a large backlog, or behind unordered deadlines](bug-374-late-expiry.md)
- [Bug 376: a resent account opening got 429](bug-376-resent-account-opening.md)
- [Bug 376: an oversized payment's `FF01` used up its id](bug-376-size-rejection-used-its-id.md)
- [Bug 377: zeros in a receipts file hid every later receipt](bug-377-zeros-in-receipts-file.md)
- [Bug 378: one bank's largest batches took a whole narrow link](bug-378-one-bank-takes-a-narrow-link.md)
- [Bug 379: a batch that cancelled one id 8,192 times recorded 34 MB](bug-379-repeated-id-in-a-cancellation-batch.md)
- [Bug 380: a refused certificate looked like an outage](bug-380-refused-certificate.md)
- [Bug 381: messages named the wrong replica, bank or regions](bug-381-messages-name-the-wrong-party.md)
- [Bug 382: the documents contradicted each other](bug-382-contradicting-documents.md)
- [Bug 400: `readmit` judged deadlines by the client's clock](bug-400-client-clock-in-rebuild.md)
- [Bug 401: a recovery took a lost member set for a kept one](bug-401-unexecuted-member-set.md)
- [Bug 402: old hosts acknowledged writes after an approval](bug-402-old-hosts-after-approval.md)
- [Bug 403: `backup create` lacked what was acknowledged before it started](bug-403-backup-lacks-acknowledged-blocks.md)
- [Bug 404: a verdict that agreed with the backup made the readmission refuse it](bug-404-verdict-that-agrees-with-backup.md)
- [Bug 405: a rebuild gave holds from before version 3 another time](bug-405-rebuilt-holds-of-version-2.md)
- [Bug 410: one host of a forgotten epoch stopped the running region](bug-410-epochs-ordered-by-client-clock.md)
- [Bug 411: after a time reset, a restore credited a cancelled hold, and an outage refunded new ones](bug-411-time-reset-defeats-lost-cancellations.md)
- [Bug 412: a recovery said that intact replicas of 0.4.0 lacked their rebuild](bug-412-recovery-denies-rebuild-of-0-4-replica.md)
- [Bug 413 (open): a stopped channel lets a verdict pay a hold whose cancellation a restore has lost](bug-413-declared-loss-defeats-lost-cancellations.md)
- [Bug 414 (open): a skip is too short if the last surviving checkpoint is in the future](bug-414-skip-from-a-future-checkpoint.md)
- [Bug 415: a remote read just after a recovery reported a storage error](bug-415-remote-read-before-the-base-was-durable.md)
- [An outage of the archive could fail a start](bug-420-archive-outage-fails-start.md)
- [Any failed upload was repeated without its condition](bug-421-unconditional-upload-after-any-error.md)
- [A rebuild executed the history that a restore gave up](bug-422-rebuild-reads-abandoned-history.md)
- [A slow first destination made archived reads hang](bug-423-slow-destination-hangs-reads.md)
- [After a restart, the release of an archived hold stopped every feed again](bug-424-release-of-archived-holds-after-restart.md)
- [A replica takes an empty mount point for a new store (open)](bug-425-first-contact-with-mount-point.md)
- [Feeds of local blocks can need the archive after a start (open)](bug-426-feeds-need-archive-after-restart.md)
- [Bug 430: a pacs.004 paid another bank than its `RtrChain` named](bug-430-return-chain-ignored.md)
- [Bug 431: a query with one unknown id denied a settled payment](bug-431-unknown-second-id.md)
- [Bug 432: a resend in a later schema version was `AM05`](bug-432-restructured-resend.md)
- [Bug 433: a query or a return ignored the agents in its group header](bug-433-group-agents-in-queries.md)
- [Bug 434: a return by another route lacked its original's UETR](bug-434-uetr-of-return.md)
- [Bug 435: a return was rejected after the refund that made room for it](bug-435-return-rejected-after-refund.md)
- [Bug 436: three fixes of the ISO 20022 gateway caused new bugs](bug-436-regressions-of-the-iso-20022-fixes.md)
- [Bug 437: a version 1 payment was paid again by a resend with its `TxId`](bug-437-version-1-payment-resent-with-other-content.md)
- [Bug 438: one UETR was paid in two regions after a change of leader](bug-438-one-uetr-after-a-change-of-leader.md)
- [Bug 439: rows that an earlier release added to a label were paid again](bug-439-rows-added-by-an-earlier-release.md)
- [Bug 440: padded texts made a payment `FF01`](bug-440-padding-exceeded-the-details-limit.md)
- [Bug 441: below version 4, a resend without its UETR was paid in a second region](bug-441-resend-without-uetr-before-version-4.md)
- [Bug 455: a paid file was paid again in another Unicode form](bug-455-import-in-other-unicode-form.md)
- [Bug 456: a verdict's refund of a refused hold failed the audit, and had no valid proof](bug-456-verdict-refund-fails-audit.md)
- [Bug 457: a restore refunded an outage's backlog, and listed none of it](bug-457-unlisted-refunds-of-a-restore.md)
- [Bug 465: `verify-receipt` stopped at a batch whose items had all failed](bug-465-batch-without-a-result-stopped-the-check.md)
- [Bug 466: `verify-proof` did not say that details were missing](bug-466-proof-without-details.md)
- [Bug 467: control characters reached the auditor's CSV](bug-467-controls-in-the-audit-csv.md)
- [Bug 468: a watcher trusted the incidents in its state file](bug-468-watcher-trusted-its-incidents.md)
- [Bug 469: `audit export` named only the first unreachable region](bug-469-export-named-one-region.md)
- [Bug 470: a bank's upgraded watcher dropped its pins silently](bug-470-upgraded-watcher-dropped-its-pins.md)
- [Bug 471: `audit watch` reports a readmission as a fork while an approver is unreachable (open)](bug-471-readmission-with-an-unreachable-approver.md)
- [Bug 472: the resend of a large pacs.004 said that settled returns were not recorded](bug-472-truncated-search-for-a-resent-return.md)
- [Bug 473: a destination calls an unended period final until it learns of the source's time reset (open)](bug-473-final-period-before-a-reset-is-known.md)
- [Bug 475: flow reports called a period final wrongly after a time reset](bug-475-flows-after-time-reset.md)
- [Bug 476: a statement cursor of lost blocks was accepted](bug-476-statement-cursor-after-restore.md)
- [Bug 477: `original_time` is early while the destination's time is paused (open)](bug-477-original-time-during-a-pause.md)
