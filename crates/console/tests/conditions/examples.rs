//! At least one example of each condition, and of values just inside the thresholds.

use std::collections::BTreeSet;

use serde_json::{Value, json};

use crate::ledger::Edit;

const GIB: i64 = 1 << 30;

/// A state of the ledger, and exactly what it must give as notices and as alerts.
pub struct Example {
    pub edits: Vec<Edit>,
    pub alerts: BTreeSet<&'static str>,
    /// Part of the text of exactly one notice. Without alerts, it names the example.
    pub text: &'static str,
}

pub fn list_examples() -> Vec<Example> {
    let mut examples = Vec::new();
    let mut add = |alerts: &[&'static str], text, edits: &[Edit]| {
        let alerts = alerts.iter().copied().collect();
        examples.push(Example { edits: edits.to_vec(), alerts, text });
    };
    let change = |start: i64, step: i64| json!({"start": start, "per_minute": step});
    let expiry = || json!("1970-01-20T00:00:00Z");

    add(&[], "healthy", &[]);
    add(
        &[],
        "inside every threshold",
        &[
            ("/va/1/head_age_ms", json!(10_000)),
            ("/va/1/log_syncs/time_us", json!(250_000)),
            ("/sg/*/links/va/buffered_count", json!(250_000)),
            ("/sg/*/links/va/buffered_amounts", json!({"EUR": "1000000000.00"})),
            ("/sg/*/links/va/oldest_held_age_ms", json!(3_600_000)),
            ("/va/*/checkpoint_age_ms", json!(60_000)),
            ("/va/*/checkpoint", json!(63)),
            ("/va/1/storage/damage_count", json!(1)),
            ("/va/1/storage/damage_age_ms", json!(3_600_000)),
            ("/va/1/certificate_expiries/replica", json!("1970-01-31T00:20:00Z")),
        ],
    );

    let [lost, zero, down] = ["ZledgerQuorumLost", "ZledgerQuorumMarginZero", "ZledgerReplicaDown"];
    add(&[zero, down], "stops the writes of sg: 2 of 3", &[("/sg/2", Value::Null)]);
    // The leader commits, so the observer is what cannot reach the others.
    add(
        &[zero, down],
        "2 replicas are unreachable",
        &[("/sg/1", Value::Null), ("/sg/2", Value::Null)],
    );
    let no_quorum = [("/sg/*/ready", json!(false)), ("/sg/2", Value::Null)];
    add(&[lost, down], "sg has no quorum", &no_quorum);
    let hung_disks = [("/sg/*/ready", json!(false)), ("/sg/*/head_age_ms", json!(11_000))];
    add(&[lost, down], "0 of 3 replicas are ready", &hung_disks);
    add(&[lost, down], "No replica of sg answers", &[("/sg/*", Value::Null)]);
    add(
        &["ZledgerSecondCopy"],
        "sg has ready replicas in epochs {0, 1}",
        &[("/sg/2/epoch", json!(1))],
    );
    add(&["ZledgerReplicaLag"], "1 of va lags by 12 s", &[("/va/1/head_age_ms", json!(12_000))]);

    // One replica gets 200 writes in 10 s, and `count` of them are counted in the two `paths` too.
    let with_writes = |paths: [&'static str; 2], count: i64| {
        [
            ("/sg/0/writes/recent/count", json!(200)),
            ("/sg/0/writes/total/count", change(0, 1200)),
            (paths[0], json!(count)),
            (paths[1], change(0, 6 * count)),
        ]
    };
    let failed = ["/sg/0/writes/recent/failed_count", "/sg/0/writes/total/failed_count"];
    add(&["ZledgerWritesFailing"], "In sg, 11 of 200 writes failed", &with_writes(failed, 11));
    add(&[], "few writes fail", &with_writes(failed, 9));
    let slow = ["/sg/0/writes/recent/slow_count", "/sg/0/writes/total/slow_count"];
    add(&["ZledgerWritesSlow"], "In sg, 21 of 200 writes took", &with_writes(slow, 21));
    add(&[], "a small part of the writes is slow", &with_writes(slow, 19));
    let few_writes =
        [("/sg/0/writes/recent/count", json!(9)), ("/sg/0/writes/total/count", change(0, 54))];
    add(&[], "few writes, all slow", &[&with_writes(slow, 9)[..], &few_writes].concat());
    let slow_sync = [("/va/1/log_syncs/time_us", json!(400_000))];
    add(&["ZledgerSyncSlow"], "1 of va needs 0.40 s to sync", &slow_sync);
    add(&[], "release 0.3.0", &[("/va/1/log_syncs", Value::Null), ("/va/1/writes", Value::Null)]);

    let memory = json!({"total_bytes": GIB, "available_bytes": GIB / 8, "is_low": true});
    add(&["ZledgerMemoryLow"], "1 of va has 128 MiB of memory left", &[("/va/1/memory", memory)]);
    let limits = json!({
        "banks": {"7": {"max_accounts": {"used": 8, "capacity": 10}}},
        "near_limit_counts": {"max_accounts": 1, "write_burst": 0},
        "refusal_counts": {},
    });
    add(&["ZledgerBankNearLimit"], "max_accounts is used by bank 7", &[("/sg/*/limits", limits)]);
    let inactive = [("/va/*/protocol_version", json!(1))];
    add(&["ZledgerUpgradeIncomplete"], "va is still at protocol version 1", &inactive);

    let link = "ZledgerLinkAutonomous";
    let with_outage = |edits: &[Edit]| {
        let modes = ["/sg/*/links/va/mode", "/va/*/links/sg/mode"];
        [&modes.map(|path| (path, json!("autonomous"))), edits].concat()
    };
    let silent = ["/va/0/links/sg/is_receiving", "/sg/0/links/va/is_receiving"]
        .map(|path| (path, json!(false)));
    add(&[link], "is down from sg to va", &with_outage(&silent[..1]));
    add(&[link], "is down from va to sg", &with_outage(&silent[1..]));
    add(&[link], "is down in both directions", &with_outage(&silent));
    add(&[link], "not yet stable", &with_outage(&[]));
    let slow = [("/sg/*/links/va/rtt_ms", json!(900))];
    add(&[link], "a round trip of 900 ms, and is too slow", &with_outage(&slow));
    let with_drain = |count| {
        [("/sg/*/links/va/mode", json!("reconciling")), ("/sg/*/links/va/buffered_count", count)]
    };
    add(&[link], "6000 transfers are not yet final", &with_drain(change(26_000, -1000)));
    add(&[link, "ZledgerDrainSlow"], "60 more minutes", &with_drain(change(8000, -100)));
    add(&[link, "ZledgerDrainSlow"], "does not shrink", &with_drain(json!(6000)));
    let pause = json!({"transfers_per_second": 0, "expires_at": expiry()});
    add(&["ZledgerDrainLimited"], "va to sg is paused", &[("/sg/*/links/va/drain_limit", pause)]);
    add(
        &["ZledgerBacklogCount"],
        "250001 transfers for va",
        &[("/sg/*/links/va/buffered_count", json!(250_001))],
    );
    add(
        &["ZledgerBacklogCount"],
        "500002 transfers for va",
        &[("/sg/*/links/va/cancelled_count", json!(500_002))],
    );
    add(
        &["ZledgerBacklogValue"],
        "sg holds 1000000000.01 EUR for va",
        &[("/sg/*/links/va/buffered_amounts", json!({"EUR": "1000000000.01", "JPY": "5"}))],
    );
    add(
        &["ZledgerBacklogAge"],
        "held for 61 min",
        &[("/sg/*/links/va/oldest_held_age_ms", json!(3_660_000))],
    );
    let stale = "ZledgerCheckpointStale";
    add(&[stale], "checkpoint in va", &[("/va/*/checkpoint_age_ms", json!(61_000))]);
    let no_checkpoint = [("/sg/*/checkpoint", json!(0)), ("/sg/*/checkpoint_age_ms", Value::Null)];
    add(&[stale], "checkpoint in sg", &no_checkpoint);
    add(&["ZledgerRemoteReadsStale"], "in va are 61", &[("/va/*/checkpoint", json!(64))]);

    add(&["ZledgerDiskLow"], "low on disk", &[("/va/1/storage/is_low_on_space", json!(true))]);
    let [headroom, filling] = ["ZledgerDiskHeadroom", "ZledgerDiskFilling"];
    let available = "/va/1/storage/available_bytes";
    add(&[headroom, filling], "has 9.0 GiB", &[(available, json!(9 * GIB))]);
    add(&[filling], "limit in 108 min", &[(available, change(1024 * GIB, -8 * GIB))]);
    add(&[], "a disk that lasts over 4 hours", &[(available, change(1024 * GIB, -3 * GIB))]);
    let corruption = [
        ("/va/1/storage/damage_count", json!(1)),
        ("/va/1/storage/last_damage", json!("log-3 is corrupt")),
        ("/va/1/storage/damage_age_ms", json!(3_599_000)),
    ];
    add(&["ZledgerStorageDamage"], "1 of va found damaged files: log-3", &corruption);
    add(
        &["ZledgerCommitRecordFailing"],
        "detects a rollback: read-only",
        &[("/va/1/storage/commit_record_error", json!("read-only"))],
    );
    add(
        &["ZledgerKeyOnDataVolume"],
        "1 of va has its signing key on the data volume",
        &[("/va/1/storage/needs_key_volume", json!(true))],
    );
    add(
        &["ZledgerWrongReleasePlan"],
        "wrong balances of payers: block 7",
        &[("/va/1/storage/wrong_release_plan", json!("block 7"))],
    );
    let problems = [("/va/1/storage/archive_problems", json!(["/mnt/a: blocks-7 is missing"]))];
    add(&["ZledgerArchiveProblem"], "cannot use its archive: /mnt/a: blocks-7", &problems);
    add(
        &["ZledgerCertificateExpiring"],
        "replica certificate expires at 1970-01-20",
        &[("/va/1/certificate_expiries/replica", expiry())],
    );
    add(
        &["ZledgerCredentialExpiring"],
        "role bank expires at",
        &[("/va/*/certificate_expiries/bank", expiry())],
    );
    add(
        &["ZledgerListingNotEnforced"],
        "va accepts credentials and replicas",
        &[("/va/*/is_listing_enforced", json!(false))],
    );
    add(&["ZledgerShortfall"], "va has 2 shortfall(s)", &[("/va/*/shortfall_count", json!(2))]);

    let with_clock = |field, value| {
        let clock = json!({
            "time": "1970-01-01T00:20:00Z", "source": "majority", "skew_ms": 500,
            "region_skew_ms": -1000, "sampled_region_count": 1, "ledger_lead_ms": 5000,
            "checkpoint_lead_ms": 5000, "is_unconfirmed": false,
        });
        [("/sg/*/clock", clock), (field, value)]
    };
    add(&[], "skews at their thresholds", &with_clock("/sg/1/clock/source", json!("none")));
    for (alert, text, field, value) in [
        ("ZledgerClockSkewed", "0.6 s behind its region's", "/sg/2/clock/skew_ms", json!(-600)),
        ("ZledgerLedgerTimePaused", "time is paused", "/sg/*/clock/source", json!("none")),
        ("ZledgerTimeUnconfirmed", "not confirmed", "/sg/*/clock/is_unconfirmed", json!(true)),
        ("ZledgerRegionClocksSkewed", "9.0 s ahead", "/sg/*/clock/region_skew_ms", json!(9000)),
        ("ZledgerTimeDiffersFromObserver", "this machine's", "/sg/*/clock/time", expiry()),
        ("ZledgerLedgerTimeAhead", "ledger time", "/sg/*/clock/ledger_lead_ms", json!(6000)),
        ("ZledgerLedgerTimeAhead", "checkpoint", "/sg/*/clock/checkpoint_lead_ms", json!(6000)),
    ] {
        add(&[alert], text, &with_clock(field, value));
    }

    let fork = json!([{"region": "va", "kind": "fork", "evidence": "AA=="}]);
    add(&["ZledgerTamperAlarm"], "fork of va. No transfer passes", &[("/sg/*/alarms", fork)]);
    let divergence = json!([{"region": "sg", "kind": "divergence"}]);
    add(&["ZledgerTamperAlarm"], "2 of sg is quarantined", &[("/sg/2/alarms", divergence)]);
    examples
}
